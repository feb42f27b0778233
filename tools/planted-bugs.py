#!/usr/bin/env python3
"""Plants each bug of planted-bugs.toml in a copy of the repository, and runs tests until one fails.

Prints which check catches each bug. Exits with status 1 if a bug does not apply or is not caught.
"""

import argparse
import difflib
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from queue import SimpleQueue

REPOSITORY = Path(__file__).resolve().parent.parent
TARGET_DIRECTORY = (REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
BUG_FILE = Path(__file__).with_suffix(".toml")

# The arguments of `cargo test` that follow a bug's `first_test` until one of them fails.
SUITES = [
    "-p qcx-replica --lib",
    "--workspace --test scripted",
    "--workspace --test stages",
    "--workspace --test simulation",
    "--workspace --test defences",
    "--workspace --test model_check",
]


@dataclass(frozen=True)
class Bug:
    """An entry of planted-bugs.toml, whose header describes the fields."""

    name: str
    path: str
    original: str
    replacement: str
    first_test: str = "--workspace --test simulation seeds::random_scenarios_keep"

    @property
    def pattern(self) -> re.Pattern[str]:
        return re.compile(r"\s*".join(map(re.escape, self.original.split())))

    def list_matches(self, root: Path) -> list[Path]:
        """Returns the file of each occurrence of `original` in the file or directory `root`."""
        return [
            path for path in list_sources(root) for _ in self.pattern.finditer(path.read_text())
        ]

    def plant(self, directory: Path) -> tuple[Path, str]:
        """Patches the copy in `directory`. Returns the patched file and its previous contents."""
        matches = self.list_matches(directory / "crates" / self.path)
        if len(matches) != 1:
            sys.exit(f"{self.name}: another planted bug has changed `{self.original}`")
        source = matches[0].read_text()
        matches[0].write_text(self.pattern.sub(lambda _: self.replacement, source))
        return matches[0], source


def list_sources(root: Path) -> list[Path]:
    return [root] if root.is_file() else sorted(root.rglob("*.rs"))


def describe_mismatch(bug: Bug) -> str | None:
    """Returns why `bug` does not apply and where its code may be now, or None if it applies."""
    crates = REPOSITORY / "crates"
    matches = bug.list_matches(crates / bug.path)
    if len(matches) == 1:
        return None
    hints = [
        f"it occurs in {path.relative_to(crates)}" for path in matches or bug.list_matches(crates)
    ]
    if not hints:
        locations = {
            line.strip(): f"{path.relative_to(crates)}:{number}"
            for path in list_sources(crates / Path(bug.path).parts[0] / "src")
            for number, line in enumerate(path.read_text().splitlines(), start=1)
        }
        similar_lines = difflib.get_close_matches(bug.original, locations, cutoff=0.5)
        hints = [f"similar: {locations[line]}: {line}" for line in similar_lines]
    summary = f"{bug.name}: {bug.path} has {len(matches)} occurrences of `{bug.original}`"
    return "\n    ".join([f"{summary}; expected 1", *hints])


def update_copy(directory: Path) -> None:
    """Makes `directory` a copy of the tracked files. Unchanged files cause no rebuild."""
    listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=REPOSITORY, text=True)
    names = {name for name in listing.split("\0") if (REPOSITORY / name).is_file()}
    for path in directory.glob("crates/**/*"):
        if path.is_file() and str(path.relative_to(directory)) not in names:
            path.unlink()
    for name in names:
        contents, path = (REPOSITORY / name).read_bytes(), directory / name
        if not path.exists() or path.read_bytes() != contents:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(contents)


def check_compilation(bugs: list[Bug]) -> bool:
    """Returns whether the crates that `bugs` patch compile with all of them at once."""
    directory = TARGET_DIRECTORY / "planted-bugs" / "check"
    update_copy(directory)
    for bug in bugs:
        bug.plant(directory)
    # The repository's target directory already has the dependencies, from clippy. Another
    # opt-level keeps the copy's crates apart from those of an ordinary `cargo check`.
    command = ["cargo", "check", "--workspace", "--all-targets", "--keep-going", "--locked"]
    command += [f"--target-dir={TARGET_DIRECTORY}", "--config=profile.dev.opt-level=0"]
    command += ["--message-format=short"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    # Another crate may fail, for example on an array of `QUORUM` elements. No suite needs it.
    failed_crates = set(re.findall(r"could not compile `(\S+)`", result.stderr))
    patched_crates = {Path(bug.path).parts[0] for bug in bugs}
    if result.returncode != 0 and (not failed_crates or failed_crates & patched_crates):
        print(f"a replacement in {BUG_FILE.name} does not compile:\n{result.stderr}")
        return False
    return True


def run_tests(directory: Path, arguments: str) -> list[str]:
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


def find_first_failures(directory: Path, test_arguments: Iterable[str]) -> list[str]:
    """Returns the failures of the first entry of `test_arguments` that has any."""
    results = (run_tests(directory, arguments) for arguments in test_arguments)
    return next(filter(None, results), [])


def check_baseline(directory: Path) -> bool:
    """Returns whether every suite passes without a planted bug."""
    failures = find_first_failures(directory, SUITES)
    print("\n    ".join(["without a bug", *(failures or ["all tests pass"])]), flush=True)
    return not failures


def check_bug(bug: Bug, directory: Path) -> bool:
    """Returns whether a test fails with `bug` in the copy `directory`."""
    path, source = bug.plant(directory)
    try:
        failures = find_first_failures(directory, [bug.first_test, *SUITES])
    finally:
        path.write_text(source)
    print("\n    ".join([bug.name, *(failures or ["NOT CAUGHT"])]), flush=True)
    return bool(failures)


def run_checks(checks: Iterable[Callable[[Path], bool]], job_count: int) -> list[bool]:
    """Runs each check in one of `job_count` copies of the repository."""
    idle_directories: SimpleQueue[Path] = SimpleQueue()
    for index in range(job_count):
        directory = TARGET_DIRECTORY / "planted-bugs" / str(index)
        update_copy(directory)
        idle_directories.put(directory)

    def run_check(check: Callable[[Path], bool]) -> bool:
        directory = idle_directories.get()
        try:
            return check(directory)
        finally:
            idle_directories.put(directory)

    with ThreadPoolExecutor(job_count) as executor:
        return list(executor.map(run_check, checks))


def main() -> None:
    entries = tomllib.loads(BUG_FILE.read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--bug", action="append", choices=entries, metavar="NAME", help="default: every bug"
    )
    parser.add_argument("--jobs", type=int, default=1, help="parallel copies; default: 1")
    parser.add_argument(
        "--check",
        choices=["applies", "compiles"],
        help="run no test; check only that each bug applies, or that all also compile",
    )
    options = parser.parse_args()
    if options.jobs < 1:
        parser.error(f"--jobs is {options.jobs}; expected at least 1")
    bugs = [Bug(name, **entries[name]) for name in options.bug or entries]
    if mismatches := list(filter(None, map(describe_mismatch, bugs))):
        sys.exit("\n".join([*mismatches, f"update these entries of {BUG_FILE.name}"]))
    if options.check:
        sys.exit(0 if options.check == "applies" or check_compilation(bugs) else 1)

    checks: list[Callable[[Path], bool]] = [partial(check_bug, bug) for bug in bugs]
    *results, has_baseline_passed = run_checks([*checks, check_baseline], options.jobs)
    print(f"{sum(results)} of {len(results)} bugs were caught")
    sys.exit(0 if all(results) and has_baseline_passed else 1)


if __name__ == "__main__":
    main()
