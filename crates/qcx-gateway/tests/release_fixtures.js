/** Opens the venues in crates/qcx/tests/release_fixtures, which create_release_fixture.js wrote. */

import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { SELLER, Venue } from "./harness.js";
import { setSessionStartTime } from "./initiator.js";

const FIXTURE_DIRECTORY = `${import.meta.dirname}/../../qcx/tests/release_fixtures`;
export const NODES = [0, 1, 2, 3];

export const listReleases = () => fs.readdirSync(FIXTURE_DIRECTORY);
export const getFixturePath = (version, name) => `${FIXTURE_DIRECTORY}/${version}/${name}`;

/** Returns a stopped cluster of two groups with free ports and without data directories. */
export function createVenue(context, options = "") {
  const venue = Venue.create(context);
  venue.runCommand(`cluster up --groups 2${options}`);
  venue.runCommand("cluster down");
  for (const index of NODES)
    fs.rmSync(venue.getPath(`nodes/node-${index}/data`), { recursive: true });
  return venue;
}

/** Makes node 0 move every sealed segment that it can into the directory `archive`. */
export function configureArchive(venue) {
  fs.appendFileSync(
    venue.getPath("nodes/node-0/node.toml"),
    `[archive]\nlocation = "${venue.directory}/archive"\nretained_local_bytes = 0\n`,
  );
}

/** Starts the nodes and the gateway of a release. `answers` holds what that release answered. */
export async function startRelease(context, version) {
  const venue = createVenue(context);
  execFileSync("tar", ["-xJf", getFixturePath(version, "venue.tar.xz")], { cwd: venue.directory });
  configureArchive(venue);
  setSessionStartTime(venue, SELLER, Date.now());
  // Otherwise the gateway would prune the fixture's records once they are three days old.
  const configPath = venue.getPath("gateway/gateway.toml");
  const config = fs.readFileSync(configPath, "utf8");
  fs.writeFileSync(configPath, config.replace(/(?<=history_retention_s = )\d+/, "3000000000"));
  venue.runCommand("cluster up");
  await venue.startGateway();
  return { venue, answers: JSON.parse(fs.readFileSync(getFixturePath(version, "answers.json"))) };
}

/** Exit code 3 means that the venue already has the latest rules. */
export function activateLatestRules(venue) {
  try {
    venue.runCommand("admin activate-rules");
  } catch (error) {
    if (error.status !== 3 || !error.stdout.includes("rules_already_active")) throw error;
  }
}
