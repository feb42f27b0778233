/** The ticket checks stops and funded orders, and shows every outcome on a laptop's screen. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { openConsole } from "./browser.js";
import { stallShard, startVenue } from "./cells.js";
import { BUYER, SELLER, Venue, assertIncludes } from "./harness.js";

const LAPTOP = { viewport: { width: 1366, height: 768 } };
const MARKETS = `pair,base,quote,tick_size,lot_size,shard,band_percent
BTC-USD,BTC,USD,0.01,0.0001,0,10
ETH-USD,ETH,USD,0.01,0.001,1,10
`;

async function placeStop(page, side, stopPrice, price, quantity, takeProfitPrice = "") {
  await page.getByLabel(side, { exact: true }).check();
  await page.selectOption("#order-type", price ? "stop_limit" : "stop_market");
  await page.fill("#stop-price", stopPrice);
  await page.fill("#take-profit-price", takeProfitPrice);
  if (price) await page.fill("#price", price);
  await page.fill("#quantity", quantity);
  await page.click("#submit-order");
}

const clickButton = (page, name) => page.getByRole("button", { name }).click();

/** Asserts that each match is inside the window and all of its ancestors, with nothing scrolled. */
async function assertVisible(page, selector) {
  const clippedTexts = await page.locator(selector).evaluateAll((elements) => {
    const isClipped = (element) => {
      const { top, bottom } = element.getBoundingClientRect();
      for (let parent = element.parentElement; parent; parent = parent.parentElement) {
        const box = parent.getBoundingClientRect();
        if (parent.scrollTop > 0 || top < box.top - 1 || bottom > box.bottom + 1) return true;
      }
      return bottom > element.ownerDocument.defaultView.innerHeight;
    };
    return elements.length > 0 && elements.filter(isClipped).map((element) => element.textContent);
  });
  assert.deepEqual(clippedTexts, [], selector);
}

test("the console's ticket", async (context) => {
  const venue = await Venue.start(context, undefined, MARKETS);
  venue.runCommand("admin set-protection BTC-USD --band-window 24h");
  let tradeCount = 0;
  const trade = async (price, quantity = "0.001") => {
    for (const side of ["buy", "sell"])
      assertIncludes(await venue.placeOrder(`trade-${tradeCount++}`, side, price, quantity), {
        httpStatus: 200,
      });
  };
  await trade("3200");
  context.afterEach(() => venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD"));

  await context.test("refusals, unknown outcomes and totals need no scrolling", async (context) => {
    const { page, waitForText, saveScreenshot } = await openConsole(context, venue, LAPTOP);
    await waitForText("#dynamic-band", "Price band");
    await waitForText("#totals", /BTC.*USD/);
    await placeStop(page, "Sell", "3190", "3180", "1");
    await waitForText("#receipt", "Accepted");
    await placeStop(page, "Sell", "3190.001", "3180", "1");
    await waitForText("#ticket-result .error", "3190.001");
    await saveScreenshot("refusal.png");
    await assertVisible(page, "#ticket-result, #submit-order, #totals .row, #balances .row");
    assert.equal(await page.textContent("#receipt"), "");

    await page.route("**/v1/orders", (route) => route.abort());
    for (const price of ["3181", "3182", "3183"]) {
      await placeStop(page, "Sell", "3190", price, "1");
      await waitForText("#notices", RegExp(`${price}, stop 3,190Unknown`));
    }
    await saveScreenshot("notices.png");
    await assertVisible(page, "#ticket-result, .notice, #totals .row");
  });

  await context.test("stops and brackets get the checks of other orders", async (context) => {
    await venue.placeOrder("best", "buy", "3199", "1");
    await venue.placeOrder("deep", "buy", "3000", "1");
    const view = await openConsole(context, venue, LAPTOP);
    const { page, requests, waitForText, saveScreenshot } = view;
    await waitForText("#bids", /3,199.*3,000/);
    for (const [terms, expected] of [
      [["Sell", "3190", "310", "99.999"], /uses 100% of your available 99.999 BTC.*90.3% worse/],
      [["Sell", "3190", "3180", "30"], /uses 30% of/],
      [["Sell", "3190", "3100", "1"], /2.8% worse than its stop price/],
      [["Buy", "3210", "32100", "0.0001"], /900.0% worse than its stop price/],
      [["Sell", "3190", null, "50"], /uses 50% of.*only 2[.0]* BTC.*6.2% worse/],
      [["Sell", "2900", "2899", "2", "2950"], /trade at once.*6.2% worse than the best price/],
    ]) {
      await placeStop(page, ...terms);
      await waitForText("#confirmation[open]", expected);
      if (terms[2] === "310") await saveScreenshot("stop_confirmation.png");
      await clickButton(page, "Back");
    }
    assert.deepEqual(requests, []);
    await venue.sendRequest(BUYER, "DELETE", "orders?pair=BTC-USD");
  });

  await context.test("a triggered stop shows its open quantity and its end", async (context) => {
    const { page, waitForText, saveScreenshot } = await openConsole(context, venue, LAPTOP);
    await placeStop(page, "Sell", "3190", null, "0.4", "3210");
    await clickButton(page, "Confirm");
    await waitForText("#ticket-result", /Open.*Final/);
    const stop = { type: "stop_limit", stop_price: "3190", take_profit_price: "3205" };
    await venue.placeOrder("profit", "buy", "3210", "0.1");
    await venue.placeOrder("rejected", "sell", "3180", "0.7", { ...stop, time_in_force: "fok" });
    await venue.placeOrder("partial", "buy", "3205", "0.2");
    await trade("3190");
    for (const expected of [
      /TriggeredSell 0.3 BTC/,
      /CancelledSell 0.3 BTC.*no more orders/,
      /TriggeredSell 0.5 BTC/,
      /RejectedSell 0.5 BTC.*Insufficient liquidity/,
    ])
      await waitForText("#activity .row", expected);
    await waitForText("#ticket-result", /0.1 of 0.4 traded.*no more orders/);
    await saveScreenshot("triggered.png");

    await placeStop(page, "Sell", "3100", null, "1");
    await clickButton(page, "Confirm");
    await waitForText("#ticket-result", /Open: 0 of 1 traded. Final/);
    await page.locator("#open-orders .row", { hasText: "stop 3,100" }).getByRole("button").click();
    await waitForText("#ticket-result", /Cancelled: 0 of 1 traded. Final/);
  });

  await context.test(
    "an order that needs funding says so, and names the total",
    async (context) => {
      venue.runCommand(`deposit 100 ETH -a ${SELLER}`);
      await venue.placeOrder("ether", "sell", "30000", "100", { pair: "ETH-USD" });
      const view = await openConsole(context, venue, LAPTOP, BUYER);
      const { page, placeOrder, waitForText, saveScreenshot } = view;
      await page.selectOption("#pair", "ETH-USD");
      await waitForText("#asks", "30,000");
      await placeOrder("Buy", "3000", "1");
      await waitForText("#ticket-result", /Not executed.*select "Fund from other shards"/);
      await saveScreenshot("unfunded.png");

      venue.runCommand(`deposit 1400 USD --shard 1 -a ${BUYER}`);
      const { totals } = await venue.sendRequest(BUYER, "GET", "balances");
      const total = Number(totals.find(({ asset }) => asset === "USD").available);
      const text = total.toLocaleString("en-US");
      await waitForText("#balances", "1,400");
      await waitForText("#totals", text);
      await placeOrder("Buy", "3001", "1");
      await waitForText("#ticket-result", /Rejected.*select "Fund from other shards"/);
      await page.check("#auto-fund");
      await placeOrder("Buy", null, "50");
      await waitForText("#confirmation", `exceeds your available ${text} USD and can spend all`);
      await saveScreenshot("funded_confirmation.png");
      assert.doesNotMatch(await page.textContent("#confirmation"), /1,400 USD/);
    },
  );
});

test("the console names no total, and reports a funded order, during an outage", async (context) => {
  const venue = await startVenue(context);
  venue.runCommand(`deposit 1000 USD --shard 1 -a ${SELLER}`);
  const view = await openConsole(context, venue, LAPTOP);
  const { page, placeOrder, waitForText, saveScreenshot } = view;
  await waitForText("#totals", "USD1,000");
  await page.check("#auto-fund");
  await stallShard(venue, 1, async () => {
    await page.waitForSelector("#totals[data-empty*='unavailable']:empty");
    await placeOrder("Buy", "100", "1");
    await waitForText("#confirmation", /not been checked.*whose total is unavailable/);
    await clickButton(page, "Confirm");
    await waitForText("#ticket-result", /Not executed|Unknown/);
    await page.waitForSelector("#totals[data-empty*='shard 1 does not answer']:empty");
    await saveScreenshot("outage.png");
    await assertVisible(page, "#ticket-result, #totals");
  });
  await waitForText("#ticket-result", "Not executed");
  await waitForText("#totals", "USD1,000");
  assert.deepEqual((await venue.sendRequest(SELLER, "GET", "orders")).orders, []);
});
