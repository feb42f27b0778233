/** Set QCX_SCREENSHOT_DIRECTORY to save screenshots; docs/console.png is one of them. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import {
  getCenter,
  loadAllActivity,
  openConsole,
  openPage,
  screenshotDirectory,
} from "./browser.js";
import {
  BUYER,
  ChildProcess,
  EXECUTABLE,
  FREE_PORTS,
  SELLER,
  TIMEOUT_MS,
  Venue,
  waitUntil,
} from "./harness.js";

const CHART_DURATION_MS = 60_000;
/** The time in which a request that an input event caused is expected to appear. */
const REQUEST_DELAY_MS = 300;
const PHONE = { viewport: { width: 390, height: 800 }, hasTouch: true, isMobile: true };

test("the demo's console trades, shows signers, and survives a killed node", async (context) => {
  const demo = new ChildProcess(
    EXECUTABLE,
    `gateway demo --no-browser --json ${FREE_PORTS}`.split(" "),
  );
  context.after(() => demo.sendSignal("SIGTERM"));
  const { url, node_pid, cluster_directory } = await demo.readReport();
  const { page, errors, waitForText, saveScreenshot, placeOrder } = await openPage(context);
  await page.goto(url);
  for (const selector of ["#bids", "#asks", "#trades"])
    await waitForText(selector, /\d,\d{3}\.\d\d/);
  await waitForText("#venue-status", "Healthy");
  assert(!page.url().includes("token"));
  // The chart changes with the demo's trades, also after a change of its interval.
  for (const interval of ["10s", "1s"]) {
    await page.getByText(interval, { exact: true }).click();
    const images = new Set();
    const readImage = () => page.locator("canvas").evaluate((canvas) => canvas.toDataURL());
    await waitUntil(async () => images.add(await readImage()).size > 3);
  }
  if (screenshotDirectory) await page.waitForTimeout(CHART_DURATION_MS);

  await placeOrder("Sell", "90000", "0.5");
  await waitForText("#open-orders", "Sell 0.5 BTC-USD");
  await placeOrder("Buy", "40000", "0.75");
  await placeOrder("Buy", null, "0.25");
  await waitForText("#ticket-result", "Filled: 0.25 of 0.25");
  await waitForText("#balances", "9.75");
  await waitForText("#receipt", /signed by [34] of 4 operators/);
  assert((await page.locator(".signer.signed", { hasText: "operator-" }).count()) >= 3);
  await saveScreenshot("console.png");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.click("text=Download"),
  ]);
  const cwd = path.join(cluster_directory, "downloads");
  await download.saveAs(path.join(cwd, download.suggestedFilename()));
  const env = { PATH: `${path.dirname(EXECUTABLE)}:${process.env.PATH}` };
  const command = await page.textContent("#receipt .command");
  assert.match(`${execFileSync("sh", ["-c", command], { cwd, env })}`, /^Valid receipt/);

  process.kill(node_pid, "SIGKILL");
  await waitForText("#operators", /operator-3Unavailable/);
  await waitForText("#venue-status", "Degraded");
  await page.locator("#open-orders button").first().click();
  await waitForText("#activity", "Cancelled");
  await page.selectOption("#pair", "SOL-USD");
  await waitForText("#last-price", /^1\d\d\.\d\d$/);
  await placeOrder("Buy", "1", "999999");
  await waitForText("#ticket-result", /Rejected.*escrow/);
  for (const width of [1280, 1100, 390]) {
    await page.setViewportSize({ width, height: 800 });
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), width);
    await saveScreenshot(`console-${width}.png`);
  }
  assert.deepEqual(errors, []);
  assert.deepEqual(await demo.sendSignal("SIGINT"), [0, null]);
  assert(!fs.existsSync(cluster_directory));
});

test("the console requires a token, keeps text as text, and retries safely", async (context) => {
  const venue = await Venue.start(context);
  const { page, errors, waitForText, saveScreenshot, placeOrder } = await openPage(context);
  await page.goto(`http://${venue.addresses.http_address}/`);
  await page.getByLabel("Token").fill("wrong");
  await page.click("text=Sign in");
  await waitForText("#login-error", "not valid");
  await saveScreenshot("login.png");
  await page.getByLabel("Token").fill(venue.getToken(SELLER));
  await page.click("text=Sign in");

  const markup = "<b id=injected>x</b>";
  await placeOrder("Sell", markup, "1");
  await waitForText("#ticket-result", markup);
  await page.fill("#receipt-id", markup);
  await page.click("text=Inspect");
  await waitForText("#receipt", markup);
  assert.equal(await page.locator("#injected").count(), 0);

  // The account feed would resolve the order before the retry.
  await page.routeWebSocket("**/v1/ws", (socket) => {
    const server = socket.connectToServer();
    server.onMessage(
      (message) => JSON.parse(message).channel === "account" || socket.send(message),
    );
  });
  await page.reload();
  await waitForText("#market-rules", "fee");
  const dropResponse = (route) => route.fetch().then(() => route.abort());
  await page.route("**/v1/orders", dropResponse, { times: 1 });
  await placeOrder("Sell", "100", "1");
  await waitForText("#ticket-result", "Unknown");
  await saveScreenshot("unknown.png");
  await page.click("text=Retry");
  await waitForText("#ticket-result", "Open");
  assert.equal(venue.runCommand(`orders -a ${SELLER}`).open_orders.length, 1);
  await page.click("#cancel-all");
  await waitForText("#ticket-result", "Orders cancelled: 1");
  assert.deepEqual(errors, []);
});

test("the console follows an account whose updates were pruned", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace("= 259200", "= 1"));
  const stream = await venue.openStream(SELLER);
  const params = { channel: "account", after: { 0: 0 } };
  await waitUntil(async () => (await stream.callMethod("subscribe", params)).error);
  const { page } = await openPage(context);
  await page.goto(`http://${venue.addresses.http_address}/#token=${venue.getToken(SELLER)}`);
  let orderCount = 0;
  await waitUntil(async () => {
    await venue.placeOrder(`${++orderCount}`, "sell", "100", "1", { time_in_force: "ioc" });
    return page.locator("#activity", { hasText: "Accepted" }).count();
  });
});

function getEmptyText(page) {
  return page.getAttribute("#open-orders:empty", "data-empty");
}

/** The second click follows `waitForResult`, as it does when the venue answers in a few ms. */
async function doubleClick({ mouse }, locator, waitForResult) {
  await mouse.click(...(await getCenter(locator)));
  await waitForResult();
  await mouse.down({ clickCount: 2 });
  await mouse.up({ clickCount: 2 });
}

test("the console's input handling and reports", async (context) => {
  const venue = await Venue.start(context);
  context.afterEach(() => venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD"));

  await context.test("a double click places one order", async (context) => {
    const { page, requests, waitForText } = await openConsole(context, venue);
    await page.getByLabel("Sell").check();
    await page.fill("#price", "100");
    await page.fill("#quantity", "1");
    await doubleClick(page, page.locator("#submit-order"), () =>
      waitForText("#ticket-result", "Final"),
    );
    await page.waitForTimeout(REQUEST_DELAY_MS);
    assert.equal(requests.length, 1);
  });

  await context.test("a held Enter key places one order", async (context) => {
    const { page, requests, waitForText } = await openConsole(context, venue);
    await page.getByLabel("Sell").check();
    await page.fill("#price", "100");
    await page.fill("#quantity", "1");
    for (let count = 0; count < 3; count++) {
      await page.keyboard.down("Enter");
      await waitForText("#ticket-result", "Final");
    }
    assert.equal(requests.length, 1);
  });

  await context.test("a double click or tap cancels one order", async (context) => {
    for (const price of ["101", "102", "103"]) await venue.placeOrder(price, "sell", price, "1");
    const { page, requests, waitForText } = await openConsole(context, venue, PHONE);
    const buttons = page.locator("#open-orders button");
    const waitForRows = (count) => waitUntil(async () => (await buttons.count()) === count);
    await page.locator("#account-panel").scrollIntoViewIfNeeded();
    await waitForRows(3);
    await doubleClick(page, buttons.first(), () => waitForRows(2));
    await page.waitForTimeout(REQUEST_DELAY_MS);
    assert.equal(requests.length, 1);

    // Some browsers report each tap as a first click. The page's timer bounds their interval.
    await waitForText("#ticket-result", "Cancelled");
    await page.locator("#open-orders").evaluate(async (list) => {
      for (const delayMs of [300, 0]) {
        list.querySelector("button").dispatchEvent(new Event("pointerdown", { bubbles: true }));
        list.querySelector("button").click();
        await new Promise((resolve) => setTimeout(resolve, delayMs));
      }
    });
    await page.waitForTimeout(REQUEST_DELAY_MS);
    assert.equal(new Set(requests.map((request) => new URL(request.url()).pathname)).size, 2);
  });

  await context.test("the receipt of a rejected order names the rejection", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    await placeOrder("Sell", "100", "999999");
    await waitForText("#receipt", "Records");
    assert.match(await page.textContent("#receipt"), /shard 0: Rejected \(insufficient escrow\)/);
  });

  await context.test("activity rows show the quantity that was removed", async (context) => {
    await venue.placeOrder("partial", "sell", "200", "10");
    await venue.placeOrder("partial", "buy", "200", "4.1");
    const reduction = { client_order_id: "reduction", quantity: "1" };
    await venue.sendRequest(SELLER, "POST", "orders/client:partial/reduce", reduction);
    await venue.sendRequest(SELLER, "DELETE", "orders/client:partial");
    const { page, waitForText } = await openConsole(context, venue);
    await waitForText("#activity .row", /Cancelled.*at 200/);
    const expected = /CancelledSell 4.9 .*ReducedSell 1 .*FillSell 4.1 .*AcceptedSell 10 /;
    assert.match(await page.textContent("#activity"), expected);
  });

  await context.test("a tap on the book sets the price, and a scroll does not", async (context) => {
    await venue.placeOrder("level", "sell", "300", "1");
    const { page, saveScreenshot } = await openConsole(context, venue, PHONE);
    await page.fill("#price", "123");
    await page.locator("#bids").scrollIntoViewIfNeeded();
    const level = page.locator("#asks .level");
    const [x, y] = await getCenter(level);
    const session = await page.context().newCDPSession(page);
    for (const [type, touchPoints] of [
      ["touchStart", [{ x, y }]],
      ["touchMove", [{ x, y: y - 60 }]],
      ["touchEnd", []],
    ])
      await session.send("Input.dispatchTouchEvent", { type, touchPoints });
    assert.equal(await page.inputValue("#price"), "123");
    await level.tap();
    assert.equal(await page.inputValue("#price"), "300");
    await saveScreenshot("phone.png");
  });

  await context.test("a late answer does not show orders under another pair", async (context) => {
    await venue.placeOrder("other-pair", "sell", "400", "1");
    const { page } = await openConsole(context, venue);
    const routes = [];
    await page.route("**/v1/orders?pair=*", (route) => routes.push(route));
    await venue.placeOrder("refresh", "sell", "401", "1");
    await waitUntil(() => routes.length === 1);
    await page.selectOption("#pair", "SOL-USD");
    await routes[0].continue();
    await waitUntil(() => routes.length === 2);
    assert.equal(await page.textContent("#open-orders"), "");
  });
});

test("the console's estimates, history and navigation", async (context) => {
  const venue = await Venue.start(context);
  context.afterEach(() => venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD"));
  const placeAsks = (prefix, length) =>
    Promise.all(
      Array.from({ length }, (_, index) =>
        venue.placeOrder(`${prefix}-${index}`, "sell", `${70000 + index}`, "0.01"),
      ),
    );

  await context.test("a market buy above the balance needs a confirmation", async (context) => {
    await venue.placeOrder("near", "sell", "60000", "0.25");
    await venue.placeOrder("far", "sell", "60100", "60");
    const view = await openConsole(context, venue, PHONE, BUYER);
    const { page, requests, placeOrder, waitForText, saveScreenshot } = view;
    await waitForText("#balances", "1,000,000");
    await waitForText("#asks", "60,100");
    await page.selectOption("#order-type", "market");
    await page.fill("#quantity", "0.5");
    await waitForText("#estimate", "Estimated cost");
    const estimate = (await page.textContent("#estimate")).match(/[\d,.]+/)[0].replace(",", "");
    await page.click("#submit-order");
    await waitForText("#receipt", /Buy 0.25 BTC-USD at 60,000.*Buy 0.25 BTC-USD at 60,100/);
    const { order } = await (await requests[0].response()).json();
    assert(Math.abs(estimate - order.filled_value - order.fees) <= 0.01, estimate);

    await waitForText("#balances", "969,9");
    await placeOrder("Buy", null, "5");
    await waitForText("#confirmation", /uses 31% of your available 969,9/);
    await page.keyboard.press("Enter");
    await placeOrder("Buy", null, "50");
    await waitForText("#confirmation", /cost: 3,00.*can spend all of it/);
    await saveScreenshot("confirmation.png");
    assert.equal(requests.length, 1);
    await page.getByRole("button", { name: "Confirm" }).click();
    await waitForText("#ticket-result", /Partially filled.* of 50 traded.*balance was spent/);
    assert.equal(requests.length, 2);
  });

  await context.test("an order in a thin book needs a confirmation", async (context) => {
    venue.runCommand(`deposit 1000 USD --pair BTC-USD -a ${BUYER}`);
    for (const price of ["20", "30"]) await venue.placeOrder(price, "sell", price, "1");
    const { placeOrder, waitForText } = await openConsole(context, venue, undefined, BUYER);
    await waitForText("#asks", "30.00");
    await placeOrder("Buy", null, "3");
    await waitForText("#confirmation", /only 2[.0]* BTC.*50.0% worse/);
  });

  await context.test("a decimal comma gets an error and keeps the input", async (context) => {
    const { page, requests, placeOrder, waitForText } = await openConsole(context, venue);
    await placeOrder("Sell", "60000,5", "1");
    await waitForText("#ticket-result", /Price "60000,5" is invalid.*decimal point/);
    assert.deepEqual([await page.inputValue("#quantity"), requests.length], ["1", 0]);
  });

  await context.test("prices fit, and the focus survives an update", async (context) => {
    await venue.placeOrder("wide", "sell", "1234567.89", "1.2345");
    const { page, waitForText } = await openConsole(context, venue);
    for (const selector of ["#open-orders", "#activity", "#asks"])
      await waitForText(selector, "1,234,567.89");
    for (const width of [390, 1280]) {
      await page.setViewportSize({ width, height: 800 });
      const truncated = await page
        .locator("#console")
        .evaluate((root) =>
          [...root.querySelectorAll(".row > *, #quote dd")]
            .filter((cell) => cell.scrollWidth > cell.clientWidth)
            .map((cell) => cell.textContent),
        );
      assert.deepEqual(truncated, []);
    }
    await page.focus("#open-orders button");
    await venue.placeOrder("focus", "sell", "555", "1");
    await waitForText("#open-orders", "at 555");
    await page.keyboard.press("Enter");
    await waitForText("#ticket-result", /at 1,234,567.89Cancelled/);
  });

  await context.test("the book scrolls and marks own orders on every page", async (context) => {
    await placeAsks("page", 120);
    await venue.placeOrder("foreign", "buy", "20", "1");
    const { page, waitForText, saveScreenshot } = await openConsole(context, venue);
    const waitForRows = (count) =>
      waitUntil(async () => (await page.locator("#open-orders .row").count()) === count);
    await waitForRows(100);
    await waitUntil(async () => {
      await page.locator("#asks").evaluate((list) => list.scrollBy(0, -1000));
      return page.locator('#asks .own[data-price="70119"]').count();
    });
    await waitForText("#bids .level:not(.own)", "20.00");
    await saveScreenshot("scrolled.png");
    await page.getByRole("button", { name: "Next" }).click();
    await waitForRows(20);
    await page.getByRole("button", { name: "Previous" }).click();
    await waitForRows(100);
  });

  await context.test("the activity list reaches the account's first fill", async (context) => {
    for (let index = 0; index < 210; index++)
      await venue.placeOrder(`history-${index}`, "sell", "900", "1", { time_in_force: "ioc" });
    const { page, waitForText } = await openConsole(context, venue);
    const countRows = (hasText) => page.locator("#activity .row", { hasText }).count();
    const firstFill = /FillSell 0.25 BTC-USDat 60,000/;
    await waitForText("#activity", "at 900");
    await loadAllActivity(page);
    assert.deepEqual([await countRows(firstFill), await countRows(/Accepted.*at 900/)], [1, 210]);
    await page.locator("#activity .row", { hasText: firstFill }).getByText("Receipt").click();
    await waitForText("#receipt", "Fill: Sell 0.25 BTC-USD at 60,000");
  });

  await context.test("a pair switch clears the views and survives a reload", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    await placeOrder("Sell", "777", "1");
    for (const selector of ["#asks", "#open-orders", "#receipt .reports"])
      await waitForText(selector, "777");
    const remainingText = await page.locator("#pair").evaluate((select) => {
      select.value = "SOL-USD";
      select.dispatchEvent(new Event("change"));
      const ids =
        "asks bids book-sequence trades last-price open-orders balances receipt ticket-result";
      return ids
        .split(" ")
        .map((id) => select.ownerDocument.getElementById(id).textContent)
        .join("");
    });
    assert.equal(remainingText, "");
    await page.reload();
    await waitForText("#quantity-unit", "SOL");
    assert.equal(await page.inputValue("#pair"), "SOL-USD");
    await page.getByLabel("All pairs").check();
    await waitForText("#open-orders", /BTC-USDat 777/);
  });

  await context.test("signing out removes the token", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    await page.route("**/v1/orders", (route) => route.abort());
    await placeOrder("Sell", "888", "1");
    await waitForText("#notices", "at 888");
    await page.click("#sign-out");
    await waitForText("#confirmation", /may have executed.*at 888/);
    await page.getByRole("button", { name: "Confirm" }).click();
    await page.waitForSelector("#login");
    assert.equal(await page.evaluate("sessionStorage.length"), 0);
  });
});

test("the console during and after a stall", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace(`= ${TIMEOUT_MS}`, "= 2000"));
  const signalNodes = (signal) => [0, 1, 2].forEach((index) => venue.signalNode(index, signal));
  context.afterEach(() => signalNodes("SIGCONT"));

  await context.test("the header reports a stalled venue or gateway", async (context) => {
    const { waitForText } = await openConsole(context, venue);
    for (const [sendSignal, expected] of [
      [signalNodes, "Venue not responding"],
      [(signal) => venue.gateway.child.kill(signal), "Gateway not responding"],
    ]) {
      sendSignal("SIGSTOP");
      await waitForText(".stale #connection", expected);
      sendSignal("SIGCONT");
      await waitForText("#console:not(.stale) #connection", "Connected");
    }
  });

  await context.test("a page does not report unread orders as absent", async (context) => {
    venue.runCommand(`order sell 1 BTC-USD --price 500 -a ${SELLER}`);
    const { page, waitForText, saveScreenshot } = await openConsole(context, venue);
    signalNodes("SIGSTOP");
    await page.reload();
    await page.waitForSelector("#console");
    assert.match(await getEmptyText(page), /^Loading/);
    await saveScreenshot("stall.png");
    signalNodes("SIGCONT");
    await waitForText("#open-orders", "at 500");
    venue.runCommand(`cancel-all BTC-USD -a ${SELLER}`);
    await waitUntil(async () => /^No open orders/.test(await getEmptyText(page)));
  });

  await context.test("unknown orders stay listed until they are resolved", async (context) => {
    const { page, placeOrder, waitForText, saveScreenshot } = await openConsole(context, venue);
    const orders = [];
    await page.route("**/v1/orders", (route) => {
      const order = route.request().postDataJSON();
      const isRepetition = orders.some(({ price }) => price === order.price);
      if (!isRepetition || Date.parse(order.deadline) > Date.now() + 1000) orders.push(order);
      return route.abort();
    });
    for (const price of ["600", "700"]) {
      await placeOrder("Sell", price, "1");
      await waitForText("#ticket-result", "Unknown");
    }
    assert.equal(await page.getByText("Retry").count(), 2);
    signalNodes("SIGSTOP");
    await page.reload();
    await waitForText("#notices", /at 600.*at 700/);
    signalNodes("SIGCONT");
    // The first request reaches the gateway late. Without its deadline, a slow host cannot expire it.
    const lateOrder = { ...orders[0], deadline: undefined };
    await waitUntil(
      async () => (await venue.sendRequest(SELLER, "POST", "orders", lateOrder)).order,
    );
    await waitForText(".notice", /at 600Open: 0 of 1 traded/);
    await waitForText(".notice", /at 700Unknown/);
    await saveScreenshot("resolved.png");
    assert.equal(orders.length, 2, "the console repeated a request that could still execute");
  });

  await context.test("an order that timed out is resolved after the stall", async (context) => {
    const { page, placeOrder, waitForText, saveScreenshot } = await openConsole(context, venue);
    signalNodes("SIGSTOP");
    await placeOrder("Sell", "800", "1");
    await waitForText("#ticket-result", "Unknown");
    await saveScreenshot("timeout.png");
    signalNodes("SIGCONT");
    await waitForText("#ticket-result", /Open|Not executed/);
    const { orders } = await waitUntil(async () => {
      const answer = await venue.sendRequest(SELLER, "GET", "orders?pair=BTC-USD");
      return answer.orders && answer;
    });
    const isOpen = orders.some(({ price }) => price === "800");
    assert.match(await page.textContent(".notice"), isOpen ? /Open/ : /Not executed/);
  });
});

test("the console shows trade IDs and the venue's controls", async (context) => {
  const venue = await Venue.start(context);
  const { page, errors, waitForText } = await openPage(context);
  await page.goto(`http://${venue.addresses.http_address}/#token=${venue.getToken(SELLER)}`);
  const openReceipt = (hasText) =>
    page.locator("#activity > *", { hasText }).getByText("Receipt").click();
  await venue.placeOrder("ask", "sell", "100", "2");
  const { fills } = await venue.placeOrder("bid", "buy", "100", "1");
  await openReceipt("Fill");
  await waitForText("#receipt", `Trade ${fills[0].trade_id} at ${fills[0].time}`);
  venue.runCommand(`account freeze -a ${SELLER}`);
  await waitForText("#identity", "frozen");
  await openReceipt("Cancelled");
  await waitForText("#receipt", "Account frozen");
  venue.runCommand("admin set-tick-size BTC-USD 5");
  await page.getByPlaceholder("multiple of 5").waitFor();
  venue.runCommand("admin delist BTC-USD");
  await waitForText("#market-rules", "Delisted");
  assert.deepEqual(errors, []);
});
