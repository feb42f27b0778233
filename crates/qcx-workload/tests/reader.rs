//! Workload files as people save them, and the errors for invalid ones.

use qcx_protocol::event::{Action, Order, Side, TimeInForce};
use qcx_protocol::*;
use qcx_workload::driver::{LoadOptions, LoadTarget, run_load};
use qcx_workload::{Workload, WorkloadError};

const MARKETS: &str = "pair,base,quote,tick_size,lot_size,shard\nBTC-USD,BTC,USD,0.01,0.0001,1\n";
const DEPOSITS: &str = "account,shard,asset,amount\n1,1,USD,1000000\n2,1,BTC,5\n";
const ORDERS: &str = "\
time_us,account,pair,action,order_id,side,price,quantity,time_in_force,target_id
-1,2,BTC-USD,place,1,sell,64000.50,0.25,gtc,
0,1,BTC-USD,place,1,buy,,0.1,ioc,
120,2,BTC-USD,reduce,2,,,0.05,,1
250,2,BTC-USD,replace,3,sell,64002.00,0.3,post_only,1
900,2,BTC-USD,cancel,4,,,,,3
950,2,BTC-USD,cancel_all,5,,,,,
";

fn read_modified<T: AsRef<[u8]>>(modify: impl Fn(&str) -> T) -> Result<Workload, WorkloadError> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in [("markets", MARKETS), ("deposits", DEPOSITS), ("orders", ORDERS)] {
        std::fs::write(directory.path().join(format!("{name}.csv")), modify(text)).unwrap();
    }
    Workload::read(directory.path())
}

#[test]
fn converts_every_action_to_its_event() {
    let workload = read_modified(str::to_owned).unwrap();
    let (pair, target) = (PairId(0), OrderNumber(1));
    let create_order = |side, price: Option<u64>, quantity, time_in_force| Order {
        pair,
        side,
        price: price.map(Price),
        quantity: Quantity(quantity),
        time_in_force,
        self_trade: Default::default(),
    };
    let order = create_order(Side::Sell, Some(6_400_200), 3000, TimeInForce::PostOnly);
    let expected = [
        Action::Place(create_order(Side::Sell, Some(6_400_050), 2500, TimeInForce::Gtc)),
        Action::Place(create_order(Side::Buy, None, 1000, TimeInForce::Ioc)),
        Action::Reduce { pair, target, quantity: Quantity(500) },
        Action::Replace { target, order },
        Action::Cancel { pair, target: OrderNumber(3) },
        Action::CancelAll { pair },
    ];
    assert_eq!(workload.rows.iter().map(|row| row.to_event().action).collect::<Vec<_>>(), expected);
    assert_eq!(workload.count_preload_rows(), 1);
    assert_eq!(workload.listing.compute_shard_loads(), [0, 5]);
    assert_eq!(workload.deposits[0].asset, workload.listing.markets[0].quote);
    assert_eq!(workload.deposits[0].amount, Amount::from_integer(1_000_000));
}

#[test]
fn reads_saved_variants_like_the_clean_files() {
    let expected = read_modified(str::to_owned).unwrap();
    let variants: [fn(&str) -> String; 13] = [
        |text| text.replace('\n', ",\"two, short\nlines\"\n"),
        |text| text.replace('\n', ",\n").replacen(",\n", "\n", 1),
        |text| text.replace("0.0001", "1e-04").replace("0.25", "2.5E-1"),
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")),
        |text| text.replace('\n', "\r"),
        |text| text.replace(',', ";").replace('.', ","),
        |text| text.replace(',', "\t"),
        |text| text.replace(',', " , ").trim_end().to_owned(),
        |text| format!("Export by account, June\n\n{}", text.replace('\n', "\n,,,\n\n")),
        |text| text.to_uppercase().replace('_', " "),
        |text| text.replace('\n', ",note\n"),
        |text| text.replace(",,3\n", ",,3.0\n").replace(",2,BTC-USD", ",2,btc-usd"),
        |text| {
            text.lines().map(|line| line.rsplit(',').collect::<Vec<_>>().join(",") + "\n").collect()
        },
    ];
    for (index, variant) in variants.into_iter().enumerate() {
        assert_eq!(read_modified(variant).unwrap(), expected, "variant {index}");
    }
    let encode_utf16 = |text: &str| -> Vec<u8> {
        format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
    };
    assert_eq!(read_modified(encode_utf16).unwrap(), expected);
}

#[test]
fn errors_name_the_file_line_value_and_cause() {
    let cases = [
        ("64000.50", "64000.505", "orders.csv, line 2: price \"64000.505\"", "multiple of 0.01"),
        ("900,2", "\n\n90,2", "orders.csv, line 8: time_us \"90\"", "previous row's 250"),
        ("buy", "bid", "orders.csv, line 3: side \"bid\"", "buy, sell"),
        (",,3\n", ",,\n", "orders.csv, line 6: target_id", "empty"),
        ("0,1,BTC-USD", "0,1,ETH-USD", "line 3: pair \"ETH-USD\"", "not listed"),
        ("1000000", "\"1,000\"", "deposits.csv, line 2: amount \"1,000\"", "thousands"),
        ("1000000", "1E+06", "deposits.csv, line 2: amount", "write all digits"),
        ("1000000", "1,000", "deposits.csv, line 2", "5 fields"),
        ("2,1,BTC", "2,7,BTC", "deposits.csv, line 3: shard \"7\"", "highest shard"),
        ("lot_size", "lot", "markets.csv", "no column \"lot_size\""),
        ("amount", "amount,Amount", "deposits.csv", "more than once"),
        ("0.0001", "0.00000000000000001", "markets.csv, line 2", "18 decimal places"),
        ("BTC,USD", "=BTC,USD", "markets.csv, line 2: base \"=BTC\"", "letters and digits"),
        (
            "amount\n1,1,USD,1000000",
            "amount,note\n1,1,USD,2,75,",
            "deposits.csv, line 2",
            "decimal",
        ),
        ("gtc,", "gtc,\"", "orders.csv", "not closed"),
        (
            "amount\n1,1,USD,1000000\n2,1,BTC,5",
            "amount,note\n1,1,USD,1,\"a\n2,1,BTC,5,\"b\"",
            "deposits.csv, line 3",
            "not closed",
        ),
        (
            "account,shard,asset",
            "account,asset,amount\n3,1,USD,1\naccount,shard,asset",
            "deposits.csv",
            "above the header",
        ),
        (
            "amount\n1,1,USD,1000000",
            "amount,note\n1,1,USD,100,000,",
            "deposits.csv, line 2",
            "thousands",
        ),
        (
            "amount\n1,1,USD,1000000",
            "amount,note\n1,1,USD,100,000.5",
            "deposits.csv, line 2",
            "thousands",
        ),
        (
            DEPOSITS,
            "account;shard;asset;amount\n1;1;USD;100.000\n",
            "deposits.csv, line 2",
            "thousands",
        ),
    ];
    for (original, replacement, location, cause) in cases {
        for line_ending in ["\n", "\r\n", "\r"] {
            let modify =
                |text: &str| text.replace(original, replacement).replace('\n', line_ending);
            let message = read_modified(modify).unwrap_err().to_string();
            assert!(message.contains(location) && message.contains(cause), "{message}");
        }
    }
}

#[test]
fn maps_pairs_and_assets_to_a_genesis_by_name() {
    let workload = read_modified(|text| text.replace("BTC", "A1")).unwrap();
    let mut genesis = testing::create_test_genesis(2, 1);
    let error = workload.clone().map_to_genesis(&genesis).unwrap_err();
    assert!(error.to_string().contains("A1-USD of the workload has another shard, tick_size"));

    genesis.markets[1].tick_size = workload.listing.markets[0].tick_size;
    genesis.markets[1].lot_size = workload.listing.markets[0].lot_size;
    let workload = workload.map_to_genesis(&genesis).unwrap();
    assert!(workload.rows.iter().all(|row| row.pair == PairId(1)));
    assert_eq!([0, 1].map(|index| workload.deposits[index].asset), [AssetId(0), AssetId(2)]);
}

#[test]
fn load_clients_verify_the_committee_changes_of_their_target() {
    let genesis = testing::create_test_genesis(2, 1);
    let nodes = OperatorId::ALL.map(|operator| topology::NodeAddress {
        operator,
        groups: vec![GroupId(0)],
        client_address: String::new(),
        peer_address: String::new(),
    });
    let (seat, operator) = (OperatorId::ALL[0], genesis.operators[0].clone());
    let change = committee::CommitteeChange { epoch: 1, seat, operator };
    let target = LoadTarget {
        genesis: &genesis,
        topology: &topology::Topology::new(nodes.into()),
        committee_changes: &[committee::CertifiedCommitteeChange { change, signatures: vec![] }],
        custodian_keys: &[0, 1].map(|index| testing::derive_test_key("custodian", index)),
    };
    let workload = read_modified(str::to_owned).unwrap();
    let error = run_load(&workload, &target, &LoadOptions::default(), |_| {}).err().unwrap();
    assert!(error.to_string().contains("committee_changes must verify"), "{error}");
}

#[test]
fn band_percent_covers_its_documented_range() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (text, expected) in
        [("0", Some(0)), ("0.00", Some(0)), ("100", Some(1_000_000)), ("101", None), ("-1", None)]
    {
        let markets = MARKETS.replace("shard\n", "shard,band_percent\n");
        std::fs::write(&file, format!("{},{text}\n", markets.trim_end())).unwrap();
        let listing = qcx_workload::Listing::read(file.path());
        assert_eq!(listing.ok().map(|listing| listing.bands[0].band_ppm), expected, "{text}");
    }
}

#[test]
fn misspelled_optional_column_is_read_or_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read_bands = |names: &str| {
        let markets = MARKETS.replace("shard\n", &format!("shard,{names}\n"));
        std::fs::write(&file, format!("{},2\n", markets.trim_end())).unwrap();
        let listing = qcx_workload::Listing::read(file.path());
        listing.map(|listing| listing.bands.len()).map_err(|error| error.to_string())
    };
    for name in ["band_percent\u{a0}", "\u{2003}Band Percent"] {
        assert_eq!(read_bands(name), Ok(1), "{name}");
    }
    for name in ["band %", "Band (percent)", "PriceBand", "bnad_percent", "band\u{a0}percent"] {
        assert!(read_bands(name).unwrap_err().contains("\"band_percent\""), "{name}");
    }
    assert!(read_bands("expcted_load").unwrap_err().contains("\"expected_load\""));
    for names in ["note", "fee_percent", "band_note,band_percent"] {
        assert_eq!(read_bands(names), Ok(0), "{names}");
    }
}
