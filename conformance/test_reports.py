"""Compares the operators' exports and audits with the accounts' certified feeds."""

import shutil
from collections import Counter
from decimal import Decimal

import pytest

from record import ORDER_KINDS, PAIRS, Json, format_decimal, select_columns
from reports import TABLES, read_table
from run import ARCHIVING_NODES, RunRecord


def read_export(run_record: RunRecord, table: str) -> list[Json]:
    return read_table(run_record.reports.export_directories[0], table)


def list_records(run_record: RunRecord) -> list[Json]:
    return [row for record in run_record.interfaces.values() for row in record.history.records]


def assert_same_rows(actual: list[tuple[object, ...]], expected: list[tuple[object, ...]]) -> None:
    assert expected
    assert not Counter(expected) - Counter(actual), "rows are missing"
    assert not Counter(actual) - Counter(expected), "rows are repeated or in no feed"


@pytest.mark.parametrize("table", TABLES)
def test_every_node_exports_the_same_rows_in_both_formats(
    run_record: RunRecord, table: str
) -> None:
    expected = read_export(run_record, table)
    for directory in run_record.reports.export_directories:
        for file_format in ["csv", "parquet"]:
            is_equal = read_table(directory, table, file_format) == expected
            assert is_equal, f"the {file_format} files in {directory} differ from those of node 0"


@pytest.mark.parametrize("table", ["trades", "orders", "operations"])
def test_adjacent_ranges_partition_the_rows(run_record: RunRecord, table: str) -> None:
    reports, rows = run_record.reports, read_export(run_record, table)
    for directory, is_before in zip(reports.split_directories, [True, False], strict=True):
        assert_same_rows(
            [tuple(row.values()) for row in read_table(directory, table)],
            [
                tuple(row.values())
                for row in rows
                if (row["time"] < reports.split_time) == is_before
            ],
        )


def test_trades_equal_both_accounts_fills(run_record: RunRecord) -> None:
    actual = []
    for row in read_export(run_record, "trades"):
        assert Decimal(row["value"]) == Decimal(row["price"]) * Decimal(row["quantity"])
        for side in ["buy", "sell"]:
            party = {key: row[f"{side}er_{key}"] for key in ["account", "fee"]}
            liquidity = "taker" if row["taker_side"] == side else "maker"
            order = {"side": side, "id": row[f"{side}er_order_id"], "liquidity": liquidity}
            actual.append(row | party | order)
    columns = "trade_id time height pair price quantity account id side fee liquidity"
    expected = run_record.list_fills()
    assert_same_rows(select_columns(actual, columns), select_columns(expected, columns))


def test_order_events_equal_the_feeds(run_record: RunRecord) -> None:
    rows, records = read_export(run_record, "orders"), list_records(run_record)
    origin = "account shard sequence height time"

    def compare_events(
        events: tuple[str, ...], columns: str, expected: list[Json], keys: str
    ) -> None:
        actual = (row for row in rows if row["event"] in events)
        optional = dict.fromkeys(keys.split())
        assert_same_rows(
            select_columns(actual, f"{origin} {columns}"),
            select_columns((optional | record for record in expected), f"{origin} {keys}"),
        )

    orders = [record for record in records if record.get("action") in ORDER_KINDS]
    terms = "pair price quantity open_quantity cancelled_quantity"
    compare_events(
        ("place", "replace"),
        f"{terms} order_id replaced_order_id quote_amount reject_reason",
        orders,
        f"{terms} id target amount reason",
    )
    cancellations = [record for record in records if record.get("action") == "cancel"]
    compare_events(
        ("cancel",), "event_id order_id reject_reason", cancellations, "id target reason"
    )
    terms, fills = "trade_id side price quantity", run_record.list_fills()
    compare_events(("maker_fill", "taker_fill"), f"{terms} order_id", fills, f"{terms} id")
    removals = [record for record in records if "cause" in record]
    compare_events(("removal",), "order_id removal_cause", removals, "id cause")


def test_operations_equal_the_changes_of_funds(run_record: RunRecord) -> None:
    actual = [
        row | {"action": row["event"], "amount": row[column]}
        for row in read_export(run_record, "operations")
        for column in ["credit" if row["event"] in ("deposit", "transfer_in") else "debit"]
        if (row["credit"], row["debit"]) != ("0", "0")
    ]
    histories = [record.history for record in run_record.interfaces.values()]
    expected = [record for history in histories for record in history.list_funds_changes()]
    columns = "account shard sequence time action asset amount"
    assert_same_rows(select_columns(actual, columns), select_columns(expected, columns))


def test_balances_equal_the_clients_reads(run_record: RunRecord) -> None:
    records = enumerate(run_record.interfaces.values(), 1)
    expected = [
        row | {"account": account} for account, record in records for row in record.final_balances
    ]
    columns = "account shard asset available reserved"
    actual = read_export(run_record, "balances")
    assert_same_rows(select_columns(actual, columns), select_columns(expected, columns))


def test_earlier_balances_equal_the_feeds_up_to_their_time(run_record: RunRecord) -> None:
    reports = run_record.reports
    actual = read_table(reports.split_directories[0], "balances")
    assert_same_rows(
        select_columns(actual, "account shard asset total"),
        [
            (account, shard, asset, format_decimal(total))
            for account, record in enumerate(run_record.interfaces.values(), 1)
            for (shard, asset), total in record.history.compute_balances(reports.split_time).items()
        ],
    )


def test_audits_from_a_checkpoint_find_the_same_supplies(run_record: RunRecord) -> None:
    expected = select_columns(run_record.reports.audits[0]["groups"], "group supplies")
    for audit in run_record.reports.checkpoint_audits:
        assert all(group["start_height"] > 0 for group in audit["groups"])
        assert select_columns(audit["groups"], "group supplies") == expected


@pytest.mark.parametrize(("group", "pair"), list(enumerate(PAIRS)))
def test_following_audit_covers_every_event(run_record: RunRecord, group: int, pair: str) -> None:
    reports, columns = run_record.reports, "request_count event_count fill_count supplies"
    actual, expected = reports.followed_groups[group], reports.audits[0]["groups"][group]
    assert select_columns([actual], columns) == select_columns([expected], columns)
    assert actual["fill_count"] == len(run_record.list_trades(pair))


@pytest.mark.parametrize("node_index", ARCHIVING_NODES)
def test_history_moved_to_the_archive(run_record: RunRecord, node_index: int) -> None:
    reports = run_record.reports
    for group in range(len(PAIRS)):
        assert reports.metrics[node_index][f'qcx_archive_failures_total{{group="{group}"}}'] == 0
        for extension in ["history", "retained"]:
            pattern = f"*/operator-{node_index}/group-{group}/**/*.{extension}*"
            assert any(reports.archive_directory.glob(pattern)), pattern


def test_every_node_exports_its_free_space(run_record: RunRecord) -> None:
    """Other processes change the free space, so the volume's size is the only fixed bound."""
    volume_size = shutil.disk_usage(run_record.reports.archive_directory).total
    for metrics in run_record.reports.metrics:
        assert 0 < metrics["qcx_disk_headroom_bytes"] < metrics["qcx_disk_free_bytes"] < volume_size
