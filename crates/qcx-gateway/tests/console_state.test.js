/** The console shows no stale or wrong state as current. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { getCenter, loadAllActivity, openConsole } from "./browser.js";
import { BUYER, SELLER, TIMEOUT_MS, Venue, createOrder, waitUntil } from "./harness.js";

/** Sends `count` calls on one WebSocket, and waits for their results. */
async function repeatCall(venue, count, method, createParams) {
  const stream = await venue.openStream(SELLER);
  for (let index = 0; index < count; index++) stream.sendCall(method, createParams(index));
  await waitUntil(() => stream.messages.length === count);
  assert.deepEqual(
    stream.messages.filter((message) => message.error),
    [],
  );
  stream.socket.close();
}

const countRows = (page, hasText) => page.locator("#activity .row", { hasText }).count();

test("the console's orders and activity", async (context) => {
  const venue = await Venue.start(context);
  context.afterEach(() => venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD"));

  await context.test("the result of an open order follows its fills", async (context) => {
    const { placeOrder, waitForText } = await openConsole(context, venue);
    await placeOrder("Sell", "100", "1");
    await waitForText("#ticket-result", "Open: 0 of 1 traded");
    await venue.placeOrder("first", "buy", "100", "1");
    await waitForText("#ticket-result", "Filled: 1 of 1 traded");
  });

  await context.test("the estimate skips the account's own orders", async (context) => {
    venue.runCommand(`deposit 1 BTC -a ${BUYER}`);
    await venue.sendRequest(BUYER, "POST", "orders", createOrder("own", "sell", "1000", "1"));
    await venue.placeOrder("other", "sell", "2000", "1");
    const { placeOrder, waitForText } = await openConsole(context, venue, undefined, BUYER);
    await waitForText("#asks .own", "1,000");
    await waitForText("#asks", "2,000");
    await placeOrder("Buy", null, "1");
    await waitForText("#confirmation", /cost: 2,00.*100.0% worse/);
    await venue.sendRequest(BUYER, "DELETE", "orders/client:own");
  });

  await context.test("a new pair appears without a reload", async (context) => {
    const { page } = await openConsole(context, venue);
    venue.runCommand("admin list-pair BTC ETH --shard 0 --tick-size 0.01 --lot-size 0.01");
    await page.selectOption("#pair", "BTC-ETH");
  });

  await context.test("a second click on Cancel sends no second request", async (context) => {
    await venue.placeOrder("cancelled", "sell", "300", "1");
    const { page, requests, waitForText } = await openConsole(context, venue);
    await page
      .locator("#open-orders button")
      .evaluate((button) => [button.click(), button.click()]);
    await waitForText("#ticket-result", /Cancelled.*Final/);
    assert.equal(requests.length, 1);
  });

  await context.test("a retry of a lost cancellation has its ID", async (context) => {
    await venue.placeOrder("target", "sell", "300", "1");
    const { page, waitForText } = await openConsole(context, venue);
    const urls = [];
    await page.route("**/v1/orders/*", (route) => {
      if (route.request().method() !== "DELETE") return route.continue();
      urls.push(route.request().url());
      return urls.at(-1) === urls[0] ? route.abort() : route.continue();
    });
    await page.click("#open-orders button");
    await waitForText("#open-orders .row", /at 300.*Cancel: Unknown/);
    await page.getByRole("button", { name: "Retry" }).click();
    await waitForText("#notices", /Cancelled.*Final/);
    const ids = urls.map((url) => new URL(url).searchParams.get("client_order_id"));
    assert.match(ids[0], /^console-/);
    assert.equal(new Set(ids).size, 1);
  });

  await context.test(
    "a cancellation that the browser resends is not shown as rejected",
    async (context) => {
      await venue.placeOrder("resent", "sell", "300", "1");
      const { page, waitForText } = await openConsole(context, venue);
      await page.route("**/v1/orders/*", async (route) => {
        if (route.request().method() === "DELETE") await route.fetch();
        await route.continue();
      });
      await page.click("#open-orders button");
      await waitForText("#ticket-result", /Cancelled: 0 of 1.*Final/);
    },
  );

  await context.test(
    "a cancellation of a replaced order is not shown as a success",
    async (context) => {
      await venue.placeOrder("replaced", "sell", "300", "1");
      const { page, waitForText } = await openConsole(context, venue);
      await page.route("**/v1/orders/*", async (route) => {
        if (route.request().method() === "DELETE") {
          const terms = { client_order_id: "replacement", price: "301", quantity: "1" };
          await venue.sendRequest(SELLER, "POST", "orders/client:replaced/replace", terms);
        }
        await route.continue();
      });
      await page.click("#open-orders button");
      await waitForText("#ticket-result", /replaced/i);
      assert.match(await page.innerText("#ticket-result"), /Not cancelled: .*replaced/);
      assert.equal(await page.locator("#ticket-result .error").count(), 1);
    },
  );

  await context.test("an update during a click on Next does not lose it", async (context) => {
    await repeatCall(venue, 101, "place_order", (index) =>
      createOrder(`page-${index}`, "sell", "400", "0.01"),
    );
    const { page, waitForText } = await openConsole(context, venue);
    await page.mouse.move(...(await getCenter(page.getByRole("button", { name: "Next" }))));
    await page.mouse.down();
    await venue.placeOrder("update", "sell", "400", "7");
    await waitForText("#balances", "8.01");
    await page.mouse.up();
    await waitForText("#order-pages", "Page 2");
  });

  await context.test("updates without an order hide no fill", async (context) => {
    await venue.placeOrder("earlier", "sell", "102", "1");
    await venue.placeOrder("earlier", "buy", "102", "1");
    const stream = await venue.openStream(SELLER);
    for (let count = 0; count < 450; count++)
      await stream.callMethod("set_dead_man_switch", { shard: 0, timeout_ms: 3_000_000 });
    assert(
      stream.messages.every(({ result }) => result),
      JSON.stringify(stream.messages[0]),
    );
    await venue.placeOrder("second", "sell", "101", "1");
    await venue.placeOrder("second", "buy", "101", "1");
    const { waitForText } = await openConsole(context, venue);
    await waitForText("#activity", /FillSell 1 BTC-USDat 101.*FillSell 1 BTC-USDat 102/);
  });

  await context.test(
    "Load older reaches the first fill while the account trades",
    async (context) => {
      let batchCount = 0;
      const placeBatch = async () => {
        const prefix = `batch-${batchCount++}`;
        await repeatCall(venue, 150, "place_order", (index) =>
          createOrder(`${prefix}-${index}`, "sell", "900", "1", { time_in_force: "ioc" }),
        );
      };
      await placeBatch();
      const { page } = await openConsole(context, venue);
      await loadAllActivity(page, placeBatch);
      await waitUntil(async () => (await countRows(page, /Accepted.*at 900/)) === 150 * batchCount);
      assert.equal(await countRows(page, /FillSell 1 BTC-USDat 100/), 1);
    },
  );
});

test("the console during faults", async (context) => {
  const venue = await Venue.start(context);

  await context.test("an order that is still on its way stays unknown", async (context) => {
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    let order;
    await page.route("**/v1/orders", (route) => (order = route.request().postDataJSON()));
    await placeOrder("Sell", "500", "1");
    await waitForText("#ticket-result", "Unknown");
    await page.reload();
    await waitForText(".notice", "Unknown");
    // The page has no proof that the request has missed its deadline.
    await venue.sendRequest(SELLER, "POST", "orders", { ...order, deadline: undefined });
    await waitForText(".notice", "Open");
    await venue.placeOrder("bid", "buy", "500", "1");
    await waitForText(".notice", "Filled");
  });

  await context.test(
    "an order without a book or a balance needs a confirmation",
    async (context) => {
      const { page, waitForText } = await openConsole(context, venue);
      const assertConfirmation = async (missingData) => {
        await page.fill("#price", "10");
        await page.fill("#quantity", "1");
        await page.click("#submit-order");
        await waitForText("#confirmation", `the ${missingData} is not loaded`);
      };
      await page.route("**/v1/balances?*", (route) => route.abort());
      await page.reload();
      await waitForText("#book-sequence", "#");
      await assertConfirmation("available balance");
      await page.unrouteAll();
      await page.routeWebSocket("**/v1/ws", () => {});
      await page.reload();
      await waitForText("#balances", "BTC");
      await assertConfirmation("book");
    },
  );

  await context.test("a WebSocket that drops its packets is replaced", async (context) => {
    const { page, waitForText } = await openConsole(context, venue);
    let isDropping = false;
    await page.routeWebSocket("**/v1/ws", (socket) => {
      socket.connectToServer().onMessage((message) => isDropping || socket.send(message));
    });
    await page.reload();
    await waitForText("#connection", "Connected");
    isDropping = true;
    await venue.placeOrder("dropped", "sell", "600", "1");
    await waitForText(".stale #connection", "Reconnecting");
    isDropping = false;
    await waitForText("#activity", "at 600");
  });

  await context.test(
    "requests that wait for the venue do not implicate the gateway",
    async (context) => {
      const { page, waitForText } = await openConsole(context, venue);
      await venue.pauseNodes(0, 1);
      context.after(() => [0, 1].forEach((index) => venue.signalNode(index, "SIGCONT")));
      await page.locator("#cancel-all").evaluate((button) => {
        for (let count = 0; count < 8; count++) button.click();
      });
      await page.waitForEvent("requestfailed", (request) => request.url().endsWith("health"));
      await page.route("**/v1/health", () => {});
      await waitForText("#connection", "Venue not responding");
    },
  );

  await context.test("a cancellation that expired is not executed", async (context) => {
    const other = await venue.addGateway(context, (config) =>
      config.replace(`${TIMEOUT_MS}`, "2000"),
    );
    const { page, waitForText } = await openConsole(context, other);
    await waitForText("#balances", "BTC");
    venue.runCommand("cluster down");
    await page.click("#cancel-all");
    await waitForText("#ticket-result", /Unknown|Not executed/);
    venue.runCommand("cluster up");
    await waitForText("#ticket-result", "Not executed");
  });
});

test("the console's token", async (context) => {
  const venue = await Venue.start(context);

  await context.test("a link replaces the account that is signed in", async (context) => {
    const { page, waitForText } = await openConsole(context, venue);
    await page.evaluate(`location.hash = "token=${venue.getToken(BUYER)}"`);
    await waitForText("#identity", `Account ${BUYER}`);
    await page.click("#sign-out");
    await page.waitForSelector("#login");
  });

  await context.test("signing out does not wait for the gateway", async (context) => {
    const { page } = await openConsole(context, venue);
    const itemCount = await page.evaluate(
      `document.getElementById("sign-out").click(), sessionStorage.length`,
    );
    assert.equal(itemCount, 0);
  });

  await context.test("a revoked token leads to the sign-in page", async (context) => {
    const { waitForText } = await openConsole(context, venue);
    fs.writeFileSync(venue.getPath(`gateway/account-${SELLER}.token`), "t".repeat(32));
    fs.appendFileSync(venue.getPath("gateway/gateway.toml"), "\n");
    await waitForText("#login-error", "not valid");
  });
});
