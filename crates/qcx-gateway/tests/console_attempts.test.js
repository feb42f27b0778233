/** The console shows the true outcome of every attempt, and a repeated click changes nothing. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { getCenter, openConsole } from "./browser.js";
import { BUYER, SELLER, Venue, createOrder, waitUntil } from "./harness.js";

const DESKTOP = { viewport: { width: 1440, height: 900 } };
const HOUR_MS = 3_600_000;

async function listOpenPrices(venue) {
  const { orders } = await waitUntil(async () => {
    const answer = await venue.sendRequest(SELLER, "GET", "orders?pair=BTC-USD");
    return answer.orders && answer;
  });
  return orders.map(({ price }) => price);
}

test("an attempt without an answer gets its true outcome", async (context) => {
  const venue = await Venue.start(context);
  context.afterEach(() => venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD"));

  await context.test("after a reload while two nodes are down", async (context) => {
    const { page, requests, placeOrder, waitForText } = await openConsole(context, venue);
    await waitForText("#balances", "BTC");
    await page.getByLabel("Sell").check();
    await venue.killNodes(0, 1);
    await placeOrder("Sell", "100", "1");
    if (await page.isVisible("#confirmation")) await page.getByText("Confirm").click();
    await waitForText("#ticket-result", "Waiting");
    await page.reload();
    await waitForText(".notice", "Unknown");
    // The second request is the repetition after the deadline.
    await waitUntil(() => requests.length > 1);
    venue.runCommand("cluster up");
    await waitForText(".notice", /Open|Not executed/);
    const isOpen = (await listOpenPrices(venue)).includes("100");
    assert.match(await page.textContent(".notice"), isOpen ? /Open/ : /Not executed/);
  });

  await context.test("after three clicks on Cancel while two nodes are down", async (context) => {
    await venue.placeOrder("thrice", "sell", "200", "1");
    const { page, requests, waitForText } = await openConsole(context, venue);
    await waitForText("#open-orders", "at 200");
    await venue.killNodes(0, 1);
    await page.locator("#open-orders button").evaluate((button) => {
      for (let count = 0; count < 3; count++) button.click();
    });
    await page.locator("#cancel-all").evaluate((button) => {
      for (let count = 0; count < 3; count++) button.click();
    });
    await waitUntil(async () => (await page.locator(".notice").count()) === 4);
    await waitUntil(() => requests.length > 4);
    venue.runCommand("cluster up");
    await waitUntil(async () => !(await page.textContent("#notices")).includes("Unknown"));
    const isOpen = (await listOpenPrices(venue)).includes("200");
    const expiredCount = await page.locator(".notice", { hasText: "Not executed" }).count();
    assert.equal(expiredCount === 4, isOpen, await page.textContent("#notices"));
  });

  await context.test("after a request that arrives beyond its deadline", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    let delayed;
    const delayRequest = (route) => {
      delayed = route.request().postDataJSON();
      return route.abort();
    };
    await page.route("**/v1/orders", delayRequest, { times: 1 });
    await placeOrder("Sell", "300", "1");
    await waitForText(".notice", "Unknown");
    await waitForText(".notice", "Not executed");
    const { error } = await venue.sendRequest(SELLER, "POST", "orders", delayed);
    assert.equal(error.code, "deadline_exceeded");
    assert.deepEqual(await listOpenPrices(venue), []);
  });

  await context.test("after a lost answer, without the account feed", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    await page.routeWebSocket("**/v1/ws", (socket) => {
      const server = socket.connectToServer();
      server.onMessage((text) => JSON.parse(text).channel === "account" || socket.send(text));
    });
    await page.reload();
    const dropResponse = (route) => route.fetch().then(() => route.abort());
    await page.route("**/v1/orders", dropResponse, { times: 1 });
    await placeOrder("Sell", "400", "1");
    await waitForText(".notice", "Open: 0 of 1 traded");
    assert.deepEqual(await listOpenPrices(venue), ["400"]);
  });

  await context.test("with a browser whose clock is an hour behind", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    await page.clock.setSystemTime(Date.now() - HOUR_MS);
    await page.reload();
    await placeOrder("Sell", "500", "1");
    await waitForText("#ticket-result", "Open: 0 of 1 traded");
  });

  await context.test("after a gateway that was down has restarted", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    await waitForText("#balances", "BTC");
    await venue.gateway.sendSignal("SIGKILL");
    await waitForText("#connection", "Gateway not responding");
    await page.fill("#price", "600");
    await page.fill("#quantity", "1");
    await page.click("#submit-order");
    await page.getByRole("button", { name: "Confirm" }).click();
    await waitForText(".notice", "Unknown");
    const configPath = venue.getPath("gateway/gateway.toml");
    const config = fs.readFileSync(configPath, "utf8");
    fs.writeFileSync(configPath, config.replace("127.0.0.1:0", venue.addresses.http_address));
    await venue.startGateway();
    await waitForText(".notice", "Not executed");
    assert.deepEqual(await listOpenPrices(venue), []);
    await page.reload();
    await placeOrder("Sell", "601", "1");
    await waitForText("#ticket-result", "Open");
  });
});

test("the console reports side effects and failures", async (context) => {
  const venue = await Venue.start(context);
  context.afterEach(async () => {
    for (const account of [SELLER, BUYER])
      await venue.sendRequest(account, "DELETE", "orders?pair=BTC-USD");
  });

  for (const [name, clickCount] of [
    ["Confirm", 2],
    ["Confirm", 1],
    ["Back", 2],
  ])
    await context.test(
      `a second click (${clickCount}) on ${name} keeps the price`,
      async (context) => {
        for (let index = 0; index < 12; index++)
          for (const [side, price] of [
            ["sell", 60_000 + index],
            ["buy", 40_000 - index],
          ])
            await venue.placeOrder(`${name}-${clickCount}-${price}`, side, `${price}`, "0.01");
        const { page, waitForText } = await openConsole(context, venue, DESKTOP, BUYER);
        await waitForText("#asks", "60,011");
        await page.fill("#price", "50000");
        await page.fill("#quantity", "6");
        await page.click("#submit-order");
        // The test must not depend on the layout, so it moves the button over a level of the book.
        const [x, y] = await getCenter(page.locator("#asks .level").first());
        const button = page.getByRole("button", { name });
        const [buttonX, buttonY] = await getCenter(button);
        await page
          .locator("#confirmation")
          .evaluate(
            (dialog, offset) => (dialog.style.translate = offset),
            `${x - buttonX}px ${y - buttonY}px`,
          );
        await page.mouse.click(x, y);
        await page.mouse.down({ clickCount });
        await page.mouse.up({ clickCount });
        assert.equal(await page.isVisible("#confirmation"), false);
        assert.equal(await page.inputValue("#price"), "50000");
        if (name === "Confirm") await waitForText("#ticket-result", "Open");
        await waitUntil(async () => {
          await page.mouse.click(x, y);
          return (await page.inputValue("#price")) === "60000";
        });
      },
    );

  await context.test("a failed cancellation stays on its row", async (context) => {
    await venue.placeOrder("kept", "sell", "700", "1");
    const { page, placeOrder, waitForText, saveScreenshot } = await openConsole(context, venue);
    await waitForText("#open-orders", "at 700");
    venue.runCommand("admin set-rules BTC-USD --status halted");
    await page.click("#open-orders button");
    await waitForText("#open-orders .row", /at 700.*Cancel: .*halted/);
    venue.runCommand("admin set-rules BTC-USD --status open");
    await placeOrder("Sell", "701", "1");
    await waitForText("#open-orders", "at 701");
    assert.match(await page.textContent("#open-orders"), /at 700.*Cancel: .*halted/);
    assert.equal(await page.locator("#open-orders .failure").count(), 1);
    for (const width of [1440, 390]) {
      await page.setViewportSize({ width, height: 900 });
      const layouts = await page
        .locator("#open-orders .row")
        .evaluateAll((rows) =>
          rows.map((row) =>
            [...row.querySelectorAll(":scope > :not(.failure)")].map((cell) => [
              cell.offsetLeft,
              cell.offsetTop - row.offsetTop,
            ]),
          ),
        );
      assert.deepEqual(layouts[0], layouts[1], "the failure has moved the row's cells");
      await saveScreenshot(`failed-cancellation-${width}.png`);
    }
  });

  await context.test("an order that cancels an own order says so", async (context) => {
    venue.runCommand(`deposit 1 BTC -a ${BUYER}`);
    const { page, placeOrder, waitForText } = await openConsole(context, venue, DESKTOP, BUYER);
    await venue.sendRequest(BUYER, "POST", "orders", createOrder("own", "sell", "800", "0.5"));
    await waitForText("#asks .own", "800");
    await placeOrder("Buy", "800", "1");
    const expected = /Open: 0 of 1.*cancelled your own order.*Sell 0.5 BTC-USD at 800.*Final/;
    await waitForText("#ticket-result", expected);
    await placeOrder("Buy", "799", "1");
    await waitForText("#ticket-result", /at 799Open.*Final/);
    assert.doesNotMatch(await page.textContent("#ticket-result"), /own order/);
  });
});
