"""The one run under faults, whose record most test modules check."""

import asyncio

import pytest

from run import RunRecord, run_suite


@pytest.fixture(scope="session")
def run_record(tmp_path_factory: pytest.TempPathFactory) -> RunRecord:
    directory = tmp_path_factory.mktemp("run", numbered=False)
    return asyncio.run(run_suite(directory))
