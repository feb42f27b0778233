"""Checks one run's record against each invariant, for each interface."""

from collections import Counter
from decimal import Decimal
from typing import get_args

import pytest

from adapters import ADAPTERS
from history import MARKER_AMOUNT
from invariants import CHECKS
from record import PAIRS, Kind, Status
from venue import DEPOSIT_AMOUNT


@pytest.mark.parametrize("check", CHECKS)
@pytest.mark.parametrize("interface", ADAPTERS)
def test_invariant(run_record, interface, check):
    if violations := list(check(run_record.interfaces[interface])):
        pytest.fail("\n".join([f"{len(violations)} violations", *violations[:3]]), pytrace=False)


@pytest.mark.parametrize("interface", ADAPTERS)
def test_workload_covers_every_request_and_outcome(run_record, interface):
    record = run_record.interfaces[interface]
    statuses = Counter(attempt.answer.status.value for attempt in record.attempts)
    print(f"{interface}: {dict(statuses)}, {len(record.history.fills)} fills")
    completed = [attempt for attempt in record.attempts if attempt.answer.status == Status.FINAL]
    kinds = set(get_args(Kind)) - set(ADAPTERS[interface].unsupported_kinds)
    assert {(attempt.request.kind, attempt.request.pair) for attempt in completed} == {
        (kind, pair) for kind in kinds for pair in PAIRS
    }
    assert statuses[Status.UNKNOWN] or statuses[Status.UNAVAILABLE]
    assert statuses[Status.CONFLICT] and record.history.fills


def test_every_node_conserves_assets(run_record):
    """An incomplete transfer or an unreported withdrawal lowers the supply of USD."""
    expected = Counter()
    for record in run_record.interfaces.values():
        for pair in PAIRS:
            expected.update(dict.fromkeys(pair.split("-"), DEPOSIT_AMOUNT))
            expected["USD"] += MARKER_AMOUNT
        withdrawals = {
            attempt.request
            for attempt in record.attempts
            if attempt.request.kind == "withdraw" and attempt.answer.status == Status.FINAL
        }
        expected["USD"] -= sum(Decimal(request.quantity) for request in withdrawals)
    for audit in run_record.reports.audits:
        supplies = Counter()
        for group in audit["groups"]:
            for supply in group["supplies"]:
                supplies[supply["asset"]] += Decimal(supply["amount"])
        assert sorted(supplies.values()) == sorted(expected.values())


def test_workload_reaches_both_outcomes_of_each_order_condition(run_record):
    histories = [record.history for record in run_record.interfaces.values()]
    records = [record for history in histories for record in history.records]
    replaces = [record for record in records if record.get("action") == "conditional_replace"]
    assert {None, "target_changed"} <= {record.get("reason") for record in replaces}
    assert "buy_with_quote" in {fill.get("action") for fill in run_record.list_fills()}
