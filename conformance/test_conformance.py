"""Checks one run's record against each invariant, for each interface."""

import asyncio
from collections import Counter
from decimal import Decimal
from itertools import groupby
from operator import mul
from typing import get_args

import pytest

from adapters import ADAPTERS
from history import MARKER_AMOUNT
from invariants import CHECKS
from record import PAIRS, Kind, Status, format_decimal
from run import run_suite
from venue import DEPOSIT_AMOUNT


@pytest.fixture(scope="module")
def run_record(tmp_path_factory):
    return asyncio.run(run_suite(tmp_path_factory.mktemp("run", numbered=False)))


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
    executions = [item.values for items in record.history.executions.values() for item in items]
    assert "outside_dynamic_band" in {values["reason"] for values in executions}
    assert "would_trigger" in {values["reason"] for values in executions}
    assert any(trigger["fills"] for trigger in record.history.triggers)
    assert "dynamic_band" in {values["cause"] for values in executions}
    if ADAPTERS[interface].uses_gateway:
        shared = [attempt for attempt in record.attempts if attempt.request.shared_id]
        assert {(attempt.request.kind, attempt.answer.status) for attempt in shared} >= {
            (kind, status)
            for kind in kinds & {"place", "withdraw"}
            for status in (Status.FINAL, Status.CONFLICT)
        }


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
    for audit in run_record.audits:
        supplies = Counter()
        for group in audit["groups"]:
            for supply in group["supplies"]:
                supplies[supply["asset"]] += Decimal(supply["amount"])
        assert sorted(supplies.values()) == sorted(expected.values())


@pytest.mark.parametrize("pair", PAIRS)
def test_candles_equal_the_accounts_fills(run_record, pair):
    histories = [record.history for record in run_record.interfaces.values()]
    trades = [fill for history in histories for fill in history.maker_fills if fill["pair"] == pair]
    trades.sort(key=lambda trade: (trade["sequence"], trade["fill_index"]))
    expected = []
    for minute, group in groupby(trades, lambda trade: trade["time"].rsplit(":", 1)[0]):
        prices, quantities = zip(
            *((trade["price"], trade["quantity"]) for trade in group), strict=True
        )
        values = map(mul, map(Decimal, prices), map(Decimal, quantities))
        expected.append(
            {
                "time": f"{minute}:00.000000Z",
                "open": prices[0],
                "high": max(prices, key=Decimal),
                "low": min(prices, key=Decimal),
                "close": prices[-1],
                "volume": format_decimal(sum(map(Decimal, quantities))),
                "quote_volume": format_decimal(sum(values)),
            }
        )
    assert run_record.candles[pair] == expected
