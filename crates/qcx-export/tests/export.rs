#[allow(dead_code)]
#[path = "../../qcx-replica/tests/storage/chain.rs"]
mod chain;

use chain::{CONTEXTS, Chain, DEPOSIT, GROUP, create_order};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use qcx_export::{ExportError, ExportRequest, Format, Table, export_group, format_time};
use qcx_protocol::event::{Action, Event, Order, Side};
use qcx_protocol::genesis::Market;
use qcx_protocol::tag::{EventTag, Tag};
use qcx_protocol::{Amount, AssetId, Height, OrderNumber, PairId, Timestamp};
use qcx_replica::audit::{AuditError, CertifiedHistory};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

fn export_table(
    chain: &Chain,
    table: Table,
    format: Format,
    heights: RangeInclusive<Height>,
) -> Result<Vec<u8>, ExportError> {
    let directory = tempfile::tempdir()?;
    let (output_directory, end_time) = (directory.path(), Timestamp::MAX);
    let request = ExportRequest {
        tables: &[table],
        format,
        heights,
        end_time,
        accepts_lost_batches: false,
        output_directory,
    };
    let mut history = CertifiedHistory::open(&CONTEXTS[0].genesis, GROUP, chain.write_history())?;
    let mut export = export_group(&mut history, &request, |_| {})
        .inspect_err(|_| assert_eq!(output_directory.read_dir().unwrap().count(), 0))?;
    let path = output_directory.join("table");
    export.files.remove(0).publish_file(&path)?;
    Ok(std::fs::read(path)?)
}

fn export_column(
    chain: &Chain,
    table: Table,
    heights: RangeInclusive<Height>,
    name: &str,
) -> Vec<String> {
    let bytes = export_table(chain, table, Format::Csv, heights).unwrap();
    let mut reader = csv::Reader::from_reader(&bytes[..]);
    let index = reader.headers().unwrap().iter().position(|header| header == name).unwrap();
    reader.records().map(|record| record.unwrap()[index].to_owned()).collect()
}

fn export_first_row(chain: &Chain, table: Table, height: Height) -> BTreeMap<String, Field> {
    let bytes = export_table(chain, table, Format::Parquet, height..=height).unwrap();
    let reader = SerializedFileReader::new(bytes::Bytes::from(bytes)).unwrap();
    BTreeMap::from_iter(reader.get_row_iter(None).unwrap().next().unwrap().unwrap().into_columns())
}

fn append_action(
    chain: &mut Chain,
    account: u64,
    action: impl Into<qcx_protocol::envelope::Instruction>,
) {
    let number = OrderNumber(20_000 + chain.batches.len() as u64);
    chain.append_block(vec![chain.sign_request(account, vec![Event::new(number, action)])]);
}

#[test]
fn balances_of_a_lagging_shard_match_the_exported_events_at_every_height() {
    let mut chain = Chain::new(1);
    let orders = Vec::from_iter((1..=15_000).map(|number| create_order(number, Side::Buy)));
    chain.append_block(
        orders.chunks(250).map(|events| chain.sign_request(1, events.to_vec())).collect(),
    );
    append_action(&mut chain, 1, Action::CancelAll { pair: PairId(0) });
    append_action(&mut chain, 1, Action::Deposit { asset: AssetId(0), amount: DEPOSIT });
    (0..8).for_each(|_| chain.append_block(Vec::new()));
    let mut deposit_counts = Vec::new();
    for height in 4..=12 {
        let deposit_count = export_column(&chain, Table::Operations, 2..=height, "credit").len();
        let total = Amount(DEPOSIT.0 * (1 + deposit_count as u128));
        assert_eq!(
            export_column(&chain, Table::Balances, 1..=height, "total")[0],
            total.to_string()
        );
        deposit_counts.push(deposit_count);
    }
    deposit_counts.dedup();
    assert_eq!(deposit_counts, [0, 1]);
}

#[test]
fn trade_of_a_lagging_shard_has_its_match_time_and_a_later_header_time() {
    let mut chain = Chain::new(1);
    let orders = Vec::from_iter((1..=15_000).map(|number| create_order(number, Side::Buy)));
    chain.append_block(
        orders.chunks(250).map(|events| chain.sign_request(1, events.to_vec())).collect(),
    );
    let cancel_all = Action::CancelAll { pair: PairId(0) };
    let events = vec![Event::new(OrderNumber(20_000), cancel_all)];
    let taker = chain.sign_request(2, vec![create_order(1, Side::Sell)]);
    chain.append_block(vec![taker, chain.sign_request(1, events)]);
    let match_time = format_time(chain.batches[2].certificate.header.time);
    (0..8).for_each(|_| chain.append_block(Vec::new()));
    for table in [Table::Trades, Table::Orders] {
        let [times, header_times] =
            ["time", "header_time"].map(|name| export_column(&chain, table, 3..=11, name));
        assert_eq!(times.last(), Some(&match_time));
        assert!(header_times.last() > times.last());
    }
}

#[test]
fn a_changed_leaf_or_a_gap_fails_the_export() {
    let mut chain = Chain::new(5);
    assert_eq!(export_column(&chain, Table::Trades, 3..=4, "trade_id"), ["T0-10-0", "T0-12-0"]);
    chain.batches[2].leaves = chain.batches[3].leaves.clone();
    let result = export_table(&chain, Table::Trades, Format::Csv, 1..=5);
    assert!(matches!(result, Err(ExportError::History(AuditError::Violation { height: 3, .. }))));
    chain.batches.remove(2);
    let result = export_table(&chain, Table::Trades, Format::Parquet, 1..=5);
    assert!(matches!(result, Err(ExportError::History(AuditError::MissingBatch(3)))));
}

#[test]
fn a_client_order_id_stays_text_in_a_spreadsheet() {
    let mut chain = Chain::new(1);
    for id in ["=1+1", "'quoted", "a,\"b\"", "a;=1+1;b\t@c\n-d;\"=e"] {
        let (tag, action) =
            (Tag { id: id.into(), metadata: "".into() }, create_order(1, Side::Buy).action);
        append_action(&mut chain, 1, action.with_tag(EventTag { tag, known_tag_count: 0 }));
    }
    assert_eq!(
        export_column(&chain, Table::Orders, 1..=5, "client_order_id"),
        ["'=1+1", "''quoted", "a,\"b\"", "a;'=1+1;b\t'@c\n'-d;'\"=e"]
    );
}

#[test]
fn a_standalone_tag_is_not_the_client_order_id_of_the_next_order() {
    let mut chain = Chain::new(1);
    let (tag, action) = (Tag { id: "claim".into(), metadata: "".into() }, Action::NoOperation);
    let action = action.with_tag(EventTag { tag, known_tag_count: 0 });
    let events = vec![Event::new(OrderNumber(20_000), action), create_order(1, Side::Buy)];
    chain.append_block(vec![chain.sign_request(1, events)]);
    assert_eq!(export_column(&chain, Table::Orders, 1..=2, "client_order_id"), [""]);
}

#[test]
fn a_balance_of_39_digits_is_exact_in_csv_and_parquet() {
    let mut chain = Chain::new(1);
    let total = Amount(2 * 10u128.pow(38) + 1);
    append_action(
        &mut chain,
        1,
        Action::Deposit { asset: AssetId(0), amount: Amount(total.0 - DEPOSIT.0) },
    );
    assert_eq!(
        export_column(&chain, Table::Balances, 1..=2, "total")[0],
        "200000000000000000000.000000000000000001"
    );
    for (table, name, expected, decimal_name) in [
        (Table::Balances, "total", total, "reserved"),
        (Table::Operations, "credit", Amount(total.0 - DEPOSIT.0), "debit"),
    ] {
        let row = export_first_row(&chain, table, 2);
        assert_eq!(row[name], Field::Str(expected.to_string()));
        assert!(!matches!(row[decimal_name], Field::Str(_)));
    }
}

#[test]
fn a_trade_price_above_128_bits_is_exact_in_csv_and_parquet() {
    let mut chain = Chain::new(1);
    let (pair, name) = (PairId(7), "WIDE-USD".to_owned());
    let (tick_size, lot_size) = (Amount(10u128.pow(37)), Amount(1));
    let market =
        Market { pair, name, tick_size, lot_size, ..CONTEXTS[0].genesis.markets[0].clone() };
    append_action(&mut chain, 1, Action::ListPair { market: market.into(), rules: Box::default() });
    for (account, side) in [(1, Side::Buy), (2, Side::Sell)] {
        let Action::Place(order) = create_order(1, side).action else { unreachable!() };
        append_action(&mut chain, account, Action::Place(Order { pair, ..order }));
    }
    let expected = "1000000000000000000000";
    assert_eq!(export_column(&chain, Table::Trades, 1..=4, "price"), [expected]);
    assert_eq!(export_column(&chain, Table::Trades, 1..=4, "value"), ["1000"]);
    assert_eq!(export_first_row(&chain, Table::Trades, 4)["price"], Field::Str(expected.into()));
}
