#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the repository and runs tests until one fails.

Prints which check catches each bug. Exits with status 1 if a bug is not caught.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

REPOSITORY = Path(__file__).resolve().parent.parent
SAFETY = "qcx-consensus/src/safety.rs"
SAFETY_RULES = "qcx-replica/src/ordering/safety_rules/mod.rs"
QUORUMS = "qcx-replica/src/ordering/safety_rules/quorums.rs"
VOTING = "qcx-replica/src/ordering/consensus/voting.rs"

# name: (file under crates/, original code with any whitespace, replacement)
BUGS = {
    # Safe code cannot express this bug.
    "vote-before-fsync": (
        VOTING,
        "self.write_record(dependencies, header, candidate.id);",
        "#[allow(unsafe_code)] let synced = unsafe { std::mem::transmute(header.sequence()) };"
        "self.write_record(dependencies, header, candidate.id);"
        "self.send_durable_statements(dependencies, synced);",
    ),
    "voter-needs-expired-request": (
        VOTING,
        "key.expires_at < env.now + logs.clock_offset()",
        "false",
    ),
    "client-signs-without-a-session": (
        "qcx-client/src/core/sessions.rs",
        "can_send.then(|| self.estimate_time(now, shard))?",
        "self.estimate_time(now, shard)",
    ),
    "next-record-counts-as-synced": (
        SAFETY_RULES,
        "record.sequence <= synced.get()",
        "record.sequence <= synced.get() + 1",
    ),
    "read-of-uncommitted-state": (
        "qcx-replica/src/ordering/consensus/mod.rs",
        "find_path(qc_target)",
        "find_path(self.pacemaker.high_qc().block())",
    ),
    "empty-disk-votes-at-once": (
        SAFETY_RULES,
        "phase: Phase::Rejoining { rejoin_view: None },",
        "phase: Phase::Restarting,",
    ),
    "skipped-views-not-durable": (
        SAFETY_RULES,
        "last_skipped_view: self.last_skipped_view,",
        "last_skipped_view: 0,",
    ),
    "retired-qc-accepted": (
        QUORUMS,
        "self.check_epoch_is_trusted(committees, qc.statement.epoch)?;",
        "",
    ),
    "retired-clock-counts": (
        "qcx-replica/src/ordering/arrival_logs/mod.rs",
        "self.clock.reset_seat(seat);",
        "",
    ),
    "transfer-credited-twice": (
        "qcx-engine/src/engine/custody.rs",
        "InvalidTransferProof)?; reject_if(self.is_credited(proof),",
        "InvalidTransferProof)?; reject_if(false,",
    ),
    "trade-scope-withdraws": (
        "qcx-engine/src/engine/requests.rs",
        "account.get_scopes(&request.key).withdraw",
        "account.get_scopes(&request.key).trade",
    ),
    "late-dead-man-switch": (
        "qcx-engine/src/engine/deadlines.rs",
        "Duration::from_millis(timeout.into())",
        "2 * Duration::from_millis(timeout.into())",
    ),
    "answer-before-recommit": (
        "qcx-replica/src/ordering/recovery.rs",
        "ready_view = Some(high_block.view);",
        "ready_view = Some(0);",
    ),
    "history-tail-not-committed": (
        "qcx-replica/src/ordering/chain_sync/mod.rs",
        "self.commit_target = last_block;",
        "",
    ),
    "no-clock-sampling": (
        "qcx-client/src/core/mod.rs",
        "self.context.sessions.resample_clocks(now);",
        "",
    ),
    "no-fsync": ("qcx-storage/src/wal/mod.rs", "self.file.sync_data()", "Ok(())"),
    "no-deduplication-after-snapshot": (
        "qcx-engine/src/account.rs",
        "order_numbers: NumberSet,",
        "#[serde(skip)] order_numbers: NumberSet,",
    ),
    "no-escrow-check": ("qcx-engine/src/engine/orders.rs", "required_escrow > available", "false"),
    "commit-without-consecutive-views": (
        SAFETY,
        "is_successor(self.block.view, self.parent.view)",
        "(self.block.view > self.parent.view)",
    ),
    "second-vote-in-a-view": (
        SAFETY,
        "view <= self.last_voted_view",
        "view < self.last_voted_view",
    ),
    "no-tc-comparison": (SAFETY, "&& qc_view >= tc.max_high_qc_view()", ""),
    "timeout-hides-qc": (SAFETY, "high_qc_view < self.one_chain_view", "false"),
    "horizon-from-one-log": (
        "qcx-sequencer/src/merge.rs",
        "select_second_smallest(self.watermarks)",
        "self.watermarks.into_iter().max().unwrap()",
    ),
    "fair-time-from-one-log": (
        "qcx-sequencer/src/merge.rs",
        "select_second_smallest(*timestamps)",
        "*timestamps.iter().min().unwrap()",
    ),
    "no-tombstones": ("qcx-sequencer/src/merge.rs", "|| self.tombstones.contains(key)", ""),
    "one-attestation-suffices": (
        "qcx-replica/src/verification/verdict_table.rs",
        ">= WEAK_QUORUM",
        ">= WEAK_QUORUM - 1",
    ),
    "execution-ignores-verdict": (
        "qcx-replica/src/execution/routing.rs",
        ".filter(|_| is_valid)",
        ".filter(|_| is_valid || true)",
    ),
    "order-vote-after-timeout": (SAFETY, "view <= self.last_timeout_view ||", ""),
    "order-vote-before-fsync": (
        VOTING,
        "self.write_record(dependencies, header, block);",
        "let epoch = dependencies.env.committees().epoch();"
        "let message = crate::ordering::OrderingMessage::OrderVote { epoch, block, nonce: 0 };"
        "self.write_record(dependencies, header, block);"
        "dependencies.env.broadcast_message(message);",
    ),
    "order-vote-of-an-earlier-start": (QUORUMS, "seat.nonce == Some(nonce)", "nonce == nonce"),
    "expected-qc-counts-as-verified": (
        "qcx-replica/src/ordering/consensus/optimistic.rs",
        "let expected = &mut candidate.proposal.parent_qc;",
        "let expected = &mut candidate.proposal.parent_qc;"
        "expected.signatures = self.pacemaker.high_qc().signatures.clone();"
        "self.tree.insert_certificate(expected.clone());",
    ),
    "expired-request-executes": (
        "qcx-engine/src/engine/requests.rs",
        "request.expires_at < self.time &&",
        "false && request.expires_at < self.time &&",
    ),
    "read-of-lagging-shard": (
        "qcx-replica/src/execution/lane.rs",
        "self.outputs.is_empty() && self.executed_height >= height",
        "self.executed_height >= height",
    ),
    "moved-shard-not-frozen": (
        "qcx-engine/src/engine/requests.rs",
        "if self.is_frozen {",
        "if false {",
    ),
    "quorum-of-2-order-votes": (QUORUMS, ">= QUORUM", ">= QUORUM - 1"),
    "quorum-of-2": (
        "qcx-protocol/src/ids.rs",
        "const QUORUM: usize = 3;",
        "const QUORUM: usize = 2;",
    ),
}

# Arguments of `cargo test`.
SIMULATION = "--workspace --test simulation"
MODEL_CHECK = "--workspace --test model_check"
DEFENCES = "--workspace --test defences"
COMPONENTS = "-p qcx-replica --lib"
STAGES = "--workspace --test stages"
SUITES = [COMPONENTS, STAGES, SIMULATION, DEFENCES, MODEL_CHECK]
RANDOM_SCENARIOS = f"{SIMULATION} seeds::random_scenarios_keep"

# The test that runs before SUITES for each bug. The default is RANDOM_SCENARIOS.
FIRST_TESTS = {
    "voter-needs-expired-request": f"{COMPONENTS} vote_needs_no_request",
    "client-signs-without-a-session": "--workspace --test scripted client_without_a_session",
    "next-record-counts-as-synced": f"{COMPONENTS} safety_rules",
    "empty-disk-votes-at-once": f"{SIMULATION} every_seat_changes",
    "skipped-views-not-durable": f"{SIMULATION} no_vote_in_the_skipped_views",
    "retired-qc-accepted": f"{SIMULATION} retired_keys",
    "retired-clock-counts": f"{SIMULATION} clock_of_a_retired_key",
    "history-tail-not-committed": f"{SIMULATION} restart_without_any_peer",
    "no-clock-sampling": f"{SIMULATION} clocks::",
    "commit-without-consecutive-views": f"{MODEL_CHECK} safety::",
    "second-vote-in-a-view": f"{MODEL_CHECK} safety::",
    "no-tc-comparison": f"{MODEL_CHECK} safety::",
    "timeout-hides-qc": f"{MODEL_CHECK} safety::",
    "order-vote-after-timeout": f"{MODEL_CHECK} safety::",
    "horizon-from-one-log": f"{MODEL_CHECK} sequencer::",
    "fair-time-from-one-log": f"{MODEL_CHECK} sequencer::",
    "one-attestation-suffices": f"{DEFENCES} forge_attestations",
    "order-vote-of-an-earlier-start": f"{COMPONENTS} safety_rules",
    "answer-before-recommit": f"{SIMULATION} last_receipt_survives",
    "no-fsync": f"{SIMULATION} last_receipt_survives",
    "expired-request-executes": f"{SIMULATION} expires",
    "read-of-lagging-shard": f"{STAGES} lag::",
    "moved-shard-not-frozen": f"{SIMULATION} shard_move::",
    "expected-qc-counts-as-verified": f"{SIMULATION} optimistic_proposal_gets_no_vote",
}


def copy_repository(destination):
    shutil.rmtree(destination / "crates", ignore_errors=True)
    listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=REPOSITORY, text=True)
    for name in filter(None, listing.split("\0")):
        (destination / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, destination / name)


def plant_bug(name):
    """Returns the contents of the bug's file with the bug."""
    path, original, replacement = BUGS[name]
    pattern = r"\s*".join(map(re.escape, original.split()))
    source, match_count = re.subn(pattern, replacement, (REPOSITORY / "crates" / path).read_text())
    if match_count != 1:
        sys.exit(f"{name}: {path} has {match_count} occurrences of `{original}`; expected 1")
    return source


def run_tests(directory, arguments):
    """Runs `cargo test` with `arguments`, and returns a description of each failed test."""
    command = f"cargo test {arguments}"
    environment = os.environ | {
        "CARGO_INCREMENTAL": "1",
        "CARGO_PROFILE_DEV_DEBUG": "false",
        "CARGO_TARGET_DIR": str(directory / "target"),
    }
    result = subprocess.run(
        command.split(), cwd=directory, env=environment, capture_output=True, text=True
    )
    failures = []
    for test, output in re.findall(
        r"---- (\S+) stdout ----(.*?)(?=\n----|\nfailures:)", result.stdout, re.S
    ):
        check = re.search(r"seed \d+: \w+(?=:)|check: \w+", output)
        failures.append(f"{test} ({check[0] if check else 'assertion'})")
    if result.returncode != 0 and not failures:
        sys.exit(f"`{command}` failed without a failed test:\n{result.stderr}")
    return sorted(failures)


def find_first_failures(directory, test_arguments):
    """Returns the failures of the first entry of `test_arguments` that has any."""
    results = (run_tests(directory, arguments) for arguments in test_arguments)
    return next(filter(None, results), [])


def check_baseline(directory):
    """Returns whether every suite passes without a planted bug."""
    failures = find_first_failures(directory, SUITES)
    print("\n    ".join(["without a bug", *(failures or ["all tests pass"])]), flush=True)
    return not failures


def check_bug(directory, name, source):
    """Returns whether a test fails with `source` in the file of the bug `name`."""
    path = directory / "crates" / BUGS[name][0]
    original = path.read_text()
    path.write_text(source)
    try:
        first_test = FIRST_TESTS.get(name, RANDOM_SCENARIOS)
        failures = find_first_failures(directory, [first_test, *SUITES])
    finally:
        path.write_text(original)
    print("\n    ".join([name, *(failures or ["NOT CAUGHT"])]), flush=True)
    return bool(failures)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=BUGS, help="default: every bug")
    parser.add_argument("--jobs", type=int, default=1, help="parallel copies; default: 1")
    options = parser.parse_args()
    if options.jobs < 1:
        parser.error(f"--jobs is {options.jobs}; expected at least 1")
    sources = {name: plant_bug(name) for name in options.bug or BUGS}
    idle_directories = SimpleQueue()
    for index in range(options.jobs):
        directory = REPOSITORY / "target" / "planted-bugs" / str(index)
        copy_repository(directory)
        idle_directories.put(directory)

    def run_check(check, *arguments):
        directory = idle_directories.get()
        try:
            return check(directory, *arguments)
        finally:
            idle_directories.put(directory)

    with ThreadPoolExecutor(options.jobs) as executor:
        futures = [executor.submit(run_check, check_baseline)]
        futures += [executor.submit(run_check, check_bug, *bug) for bug in sources.items()]
        try:
            results = [future.result() for future in futures]
        finally:
            executor.shutdown(cancel_futures=True)
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
