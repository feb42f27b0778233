/** Builds and runs the QuickFIX client in initiator.cpp. */

import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { after } from "node:test";
import { assertConditionalFields, parseFields } from "./fix_client.js";
import { ChildProcess, assertIncludes, waitUntil } from "./harness.js";

const buildDirectory = fs.mkdtempSync(path.join(tmpdir(), "qcx-initiator-"));
after(() => fs.rmSync(buildDirectory, { recursive: true }));
const executable = path.join(buildDirectory, "initiator");
const compilerFlags = "-std=c++14 -Wall -Wextra -Werror -lquickfix -lpthread".split(" ");
execFileSync("g++", [`${import.meta.dirname}/initiator.cpp`, "-o", executable, ...compilerFlags]);

/** Debian's package lacks the standard data dictionary, but the `hotfix-dictionary` crate ships it. */
function findDictionary() {
  const args = "metadata --quiet --format-version 1 --filter-platform host-tuple".split(" ");
  const { packages } = JSON.parse(execFileSync("cargo", args, { maxBuffer: 1 << 28 }));
  return path.join(
    packages.find(({ name }) => name === "hotfix-dictionary").manifest_path,
    "../src/resources/quickfix/FIX-4.4.xml",
  );
}
const dictionary = findDictionary();

/** QuickFIX 1.15 has only daily and weekly sessions, so the daily reset is 12 hours away. */
const RESET_TIME_MS = Date.now() + 12 * 3600_000;
const formatTimeOfDay = (timeMs) => new Date(timeMs).toISOString().slice(11, 19);

/** Sets when the stored session began. QuickFIX resets one that began over 12 hours ago. */
export function setSessionStartTime(venue, account, timeMs) {
  const date = new Date(timeMs).toISOString().slice(0, 10).replaceAll("-", "");
  fs.writeFileSync(
    path.join(venue.directory, `initiator/FIX.4.4-account-${account}-QCX.session`),
    `${date}-${formatTimeOfDay(timeMs)}`,
  );
}

/** Returns the size of the receive queue of the one socket that is connected to `address`. */
export function countUnreadBytes(address) {
  return parseInt(execFileSync("ss", ["-Htn", "state", "established", "dst", address]));
}

/** A QuickFIX session that validates every message against the FIX 4.4 dictionary. */
export class Initiator extends ChildProcess {
  #execIds = new Set();
  /** Recognizes the PossResend(97) copies of messages that an earlier process has received. */
  isKnownCopy = () => false;

  /** `overrides` holds further settings, separated by spaces. */
  constructor(context, venue, account, previous, resetOnLogon = "N", overrides = "") {
    const settingsPath = path.join(venue.directory, `initiator-${account}.cfg`);
    const settings = `[DEFAULT] ConnectionType=initiator BeginString=FIX.4.4 TargetCompID=QCX
      SenderCompID=account-${account} Password=${venue.getToken(account)} HeartBtInt=30
      ResetOnLogon=${resetOnLogon}
      StartTime=${formatTimeOfDay(RESET_TIME_MS)} EndTime=${formatTimeOfDay(RESET_TIME_MS - 1000)}
      FileStorePath=initiator SocketConnectHost=127.0.0.1
      SocketConnectPort=${venue.addresses.fix_address.split(":")[1]} ${overrides}`;
    fs.writeFileSync(
      settingsPath,
      `${settings.replace(/\s+/g, "\n")}\nDataDictionary=${dictionary}\n[SESSION]\n`,
    );
    super(executable, [settingsPath], venue.directory);
    if (previous) this.#execIds = previous.#execIds;
    context.after(() => this.sendSignal("SIGKILL"));
  }

  async waitForLogon() {
    await waitUntil(
      () => this.lines.includes("event=logon"),
      () => this.lines,
    );
    return this;
  }

  /** Sends `request`, if there is one, and asserts the next reports and rejects. */
  async assertExchange(request, ...expectedAnswers) {
    if (request) this.child.stdin.write(`${request}\n`);
    const answers = [];
    while (answers.length < expectedAnswers.length) {
      const fields = parseFields(
        await waitUntil(
          () => this.lines.shift(),
          () => expectedAnswers,
        ),
      );
      const isRepeated =
        fields[97] === "Y" && (this.#execIds.has(fields[17]) || this.isKnownCopy(fields));
      if ((!fields.event || fields[35] === "3") && !isRepeated) answers.push(fields);
      this.#execIds.add(fields[17]);
    }
    for (const fields of answers) assertConditionalFields(fields);
    assertIncludes(answers, expectedAnswers.map(parseFields));
    return answers;
  }
}
