/** Opens the console in Chromium. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import path from "node:path";
import { chromium } from "playwright-core";
import { SELLER, TIMEOUT_MS, waitUntil } from "./harness.js";

export const screenshotDirectory = process.env.QCX_SCREENSHOT_DIRECTORY;

export async function openPage(context, options = { viewport: { width: 1500, height: 900 } }) {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-quic", "--disable-sync"],
  });
  context.after(() => browser.close());
  const page = await browser.newPage(options);
  page.setDefaultTimeout(TIMEOUT_MS);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  const waitForPairData = async () => {
    await page.waitForSelector("#book-sequence:not(:empty)", { state: "attached" });
    await page.waitForSelector("#open-orders[data-empty^='No open']", { state: "attached" });
  };
  return {
    page,
    waitForPairData,
    errors,
    waitForText: (selector, hasText) => page.locator(selector, { hasText }).first().waitFor(),
    saveScreenshot: (name) =>
      screenshotDirectory &&
      page.screenshot({ path: path.join(screenshotDirectory, name), fullPage: true }),
    async placeOrder(side, price, quantity) {
      await waitForPairData();
      await page.getByLabel(side, { exact: true }).check();
      await page.selectOption("#order-type", price ? "gtc" : "market");
      if (price) await page.fill("#price", price);
      await page.fill("#quantity", quantity);
      await page.click("#submit-order");
    },
  };
}

/** Opens the console of `account`, and records its trading requests. */
export async function openConsole(context, venue, options, account = SELLER) {
  const view = await openPage(context, options);
  const requests = [];
  view.page.on("request", (request) => request.method() !== "GET" && requests.push(request));
  context.after(() => assert.deepEqual(view.errors, []));
  await view.page.goto(`http://${venue.addresses.http_address}/#token=${venue.getToken(account)}`);
  await view.waitForText("#connection", "Connected");
  await view.waitForPairData();
  return { ...view, requests };
}

export async function getCenter(locator) {
  const { x, y, width, height } = await waitUntil(() => locator.boundingBox());
  return [x + width / 2, y + height / 2];
}

/** Clicks "Load older" until it stays disabled. Calls `afterPage` after each click. */
export async function loadAllActivity(page, afterPage = async () => {}) {
  await waitUntil(async () => {
    await page.waitForSelector("#activity[aria-busy=false]");
    if (await page.isDisabled("#load-older")) return true;
    await page.click("#load-older");
    await afterPage();
  });
}
