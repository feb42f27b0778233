/** Set QCX_SCREENSHOT_DIRECTORY to save screenshots; docs/console.png is one of them. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import {
  ChildProcess,
  EXECUTABLE,
  FREE_PORTS,
  SELLER,
  TIMEOUT_MS,
  Venue,
  waitUntil,
} from "./harness.js";

const screenshotDirectory = process.env.QCX_SCREENSHOT_DIRECTORY;
const CHART_DURATION_MS = 60_000;

async function openPage(context) {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-quic", "--disable-sync"],
  });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1500, height: 900 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  return {
    page,
    errors,
    waitForText: (selector, hasText) => page.locator(selector, { hasText }).first().waitFor(),
    saveScreenshot: (name) =>
      screenshotDirectory &&
      page.screenshot({ path: path.join(screenshotDirectory, name), fullPage: true }),
    async placeOrder(side, price, quantity) {
      await page.getByLabel(side).check();
      await page.selectOption("#order-type", price ? "gtc" : "market");
      if (price) await page.fill("#price", price);
      await page.fill("#quantity", quantity);
      await page.click("#submit-order");
    },
  };
}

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
  execFileSync(EXECUTABLE, ["verify", await download.path(), "-C", cluster_directory]);

  process.kill(node_pid, "SIGKILL");
  await waitForText("#operators", /operator-3Unavailable/);
  await waitForText("#venue-status", "Degraded");
  await page.locator("#open-orders button").first().click();
  await waitForText("#activity", "Cancelled");
  await page.selectOption("#pair", "SOL-USD");
  await waitForText("#last-price", /^1\d\d\.\d\d$/);
  await placeOrder("Buy", "1", "999999");
  await waitForText("#ticket-result", /Rejected.*escrow/);
  for (const width of [1100, 390]) {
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
