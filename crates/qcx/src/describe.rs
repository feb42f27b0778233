//! Events, outcomes and certificates with names and decimals, as text and as JSON.

use crate::decimals::ShardFormatter;
use crate::report::{Report, join_values};
use qcx_protocol::condition::Condition;
use qcx_protocol::event::*;
use qcx_protocol::fees::{FeeRates, FeeTierChange, Rebate};
use qcx_protocol::genesis::{Authority, Market};
use qcx_protocol::outcome::*;
use qcx_protocol::protection::ProtectionChange;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::rules::MarketRules;
use qcx_protocol::shard_move::ReadinessCertificate;
use qcx_protocol::stop::{StopOrder, TriggeredOrder};
use qcx_protocol::trade::TradeId;
use qcx_protocol::*;
use serde_json::json;

pub use qcx_export::{format_time, get_variant_name};

pub fn list_scopes(scopes: Scopes) -> Vec<&'static str> {
    let scopes = [(scopes.read, "read"), (scopes.trade, "trade"), (scopes.withdraw, "withdraw")];
    scopes.into_iter().filter_map(|(is_granted, name)| is_granted.then_some(name)).collect()
}

/// Builds a report from a format string and the variables that become its JSON members.
macro_rules! describe {
    ($text:literal $(, $name:ident)*) => {
        Report::new(format!($text), json!({$(stringify!($name): $name),*}))
    };
}

pub fn describe_origin(account: AccountId, shard: ShardId) -> Report {
    describe!("Account {account}, shard {shard}", account, shard)
}

/// `receipt` must have been verified.
pub fn describe_certificate(genesis: &Genesis, receipt: &Receipt) -> Report {
    let mut names = genesis.operators.each_ref().map(|operator| &operator.name);
    for certified in &receipt.committee_changes {
        names[certified.change.seat.index()] = &certified.change.operator.name;
    }
    let mut seats: Vec<_> =
        receipt.certificate.signatures.iter().map(|share| share.operator).collect();
    seats.sort();
    let signers: Vec<_> = seats.iter().map(|seat| names[seat.index()]).collect();
    let signer_list = join_values(signers.iter().map(|name| name.escape_debug()));
    let header = &receipt.certificate.header;
    let (height, state_root) = (header.height, header.state_root);
    let [time, header_time] = [receipt.update.get_time(header), header.time].map(format_time);
    let execution = if time == header_time { String::new() } else { format!(" (executed {time})") };
    describe!(
        "Certified by {signer_list} at height {height}, {header_time}{execution}",
        signers,
        height,
        time,
        header_time,
        state_root
    )
}

pub fn describe_event(formatter: &ShardFormatter, event: &Event) -> Report {
    let (id, action) = (event.number, get_variant_name(&event.action));
    let mut report = describe_action(formatter, &event.action);
    if let Some(condition) = event.envelope.condition {
        report = add_condition(report, condition);
    }
    if let Some(bot) = event.envelope.bot {
        report = report.merge(", ", describe!("bot {bot}", bot));
    }
    describe!("ID {id}", id, action).merge(": ", report)
}

fn add_condition(report: Report, condition: Condition) -> Report {
    match condition {
        Condition::OwnerKey(owner_key) => {
            report.merge(" ", describe!("for owner key {owner_key}", owner_key))
        }
        Condition::RecoveryEpoch(recovery_epoch) => report
            .merge(", ", describe!("after disaster recovery {recovery_epoch}", recovery_epoch)),
        Condition::ExistingAccount => report.merge(
            ", ",
            Report::new(
                "for the existing account".to_owned(),
                json!({"is_existing_account": true}),
            ),
        ),
        Condition::ProposedAt(time) => add_proposal_time(report, time),
    }
}

fn describe_action(formatter: &ShardFormatter, action: &Action) -> Report {
    let describe_funds = |verb: &str, asset: AssetId, amount: Amount| {
        let asset = formatter.format_asset(asset);
        describe!("{verb} {amount} {asset}", amount, asset)
    };
    let pair = get_pair(action).map(|pair| formatter.format_pair(pair)).unwrap_or_default();
    match *action {
        Action::Place(order) => describe_order(formatter, order),
        Action::BuyWithQuote { amount, self_trade, .. } => {
            describe!("buy {pair} at market for {amount}", pair, amount, self_trade)
        }
        Action::Replace { target, order } | Action::ConditionalReplace { target, order, .. } => {
            describe!("replace order {target} with", target)
                .merge(" ", describe_order(formatter, order))
        }
        Action::PlaceStop(ref placement) => {
            let report = describe_stop_order(formatter, placement.stop_order);
            match placement.target.map(|target| target.number) {
                Some(target) => describe!("replace order {target} with", target).merge(" ", report),
                None => report,
            }
        }
        Action::Cancel { target, .. } => describe!("cancel order {target} in {pair}", target, pair),
        Action::Reduce { pair: pair_id, target, quantity } => {
            let quantity = formatter.format_quantity(pair_id, quantity);
            describe!("reduce order {target} in {pair} by {quantity}", target, pair, quantity)
        }
        Action::CancelAll { .. } => describe!("cancel all orders in {pair}", pair),
        Action::Register { owner_key } => {
            describe!("register with owner key {owner_key}", owner_key)
        }
        Action::Deposit { asset, amount } => describe_funds("deposit", asset, amount),
        Action::Withdraw { asset, amount, ref address } => {
            describe_funds("withdraw", asset, amount)
                .merge(" ", describe!("to {address:?}", address))
        }
        Action::TransferOut { destination, asset, amount } => {
            describe_funds("transfer", asset, amount)
                .merge(" ", describe!("to shard {destination}", destination))
        }
        Action::TransferIn(ref proof) | Action::ApprovedTransferIn(ref proof) => {
            let (source, amount, asset) = (proof.source, proof.amount, &proof.asset_name);
            describe!("credit {amount} {asset}", amount, asset)
                .merge(" ", describe!("from shard {source}", source))
        }
        Action::SetKey(ApiKey { key, scopes }) => {
            let (scope_list, scopes) = (join_values(list_scopes(scopes)), list_scopes(scopes));
            describe!("grant {scope_list} to key {key}", key, scopes)
        }
        Action::GrantKey(api_key) => describe_action(formatter, &Action::SetKey(api_key))
            .merge(" ", describe!("in all shards")),
        Action::AuthorizeEntry(destination) => {
            describe!("authorize the entry into shard {destination}", destination)
        }
        Action::SettleDebits(qcx_protocol::funds::DebitRange { first_sequence, last_sequence }) => {
            describe!(
                "settle the credited debits from sequence {first_sequence} to {last_sequence}",
                first_sequence,
                last_sequence
            )
        }
        Action::EnterShard(_) => describe!("enter the shard with the keys of shard 0"),
        Action::RevokeKey { key } => describe!("revoke key {key}", key),
        Action::SetDeadManSwitch { timeout_ms: Some(timeout_ms) } => {
            describe!("arm the dead-man switch for {timeout_ms} ms", timeout_ms)
        }
        Action::SetDeadManSwitch { timeout_ms } => {
            describe!("disarm the dead-man switch", timeout_ms)
        }
        Action::ListAsset { asset: asset_id, name: ref asset } => {
            describe!("list asset {asset:?} as #{asset_id}", asset, asset_id)
        }
        Action::ListPair { ref market, ref rules } => describe_listing(formatter, market, rules),
        Action::SetRules { pair: pair_id, ref rules, ref expected_rules } => {
            let format_price = |price| formatter.format_price(pair_id, price);
            let condition = match expected_rules
                .as_ref()
                .map(|old| describe_rules(old, format_price))
            {
                Some(old) => Report::new(
                    format!("only if they are {}", old.text),
                    json!({"expected_rules": old.json}),
                ),
                None => Report::new("whatever they are by then", json!({"expected_rules": null})),
            };
            describe!("set the rules of {pair}", pair)
                .merge(": ", describe_rules(rules, format_price))
                .merge("; ", condition)
        }
        Action::SetProtection(ref change) => describe!("set the protection of {pair}", pair)
            .merge(": ", describe_protection_change(change)),
        Action::SetFeeTier(FeeTierChange { tier, proposed_at }) => {
            let text = tier.map_or("remove the fee tier".to_owned(), |tier| {
                let FeeRates { maker_fee_ppm, taker_fee_ppm, maker_rebate_ppm } = tier;
                format!(
                    "set the fee tier: maker fee {maker_fee_ppm} ppm, taker fee {taker_fee_ppm} ppm, maker rebate {maker_rebate_ppm} ppm"
                )
            });
            add_proposal_time(describe!("{text}", tier), proposed_at)
        }
        Action::ActivateRules { version } => {
            let rules_version = version.0;
            describe!("activate rules version {rules_version}", rules_version)
        }
        Action::PruneHistory(qcx_protocol::event::HistoryPrefix { group, end_height }) => {
            describe!(
                "let the operators remove the history of group {group} below height {end_height}",
                group,
                end_height
            )
        }
        Action::MoveShard => describe!("move the shard to its dedicated group"),
        Action::MoveShards(ref plan) => {
            let moves =
                plan.groups.iter().flat_map(|ReadinessCertificate { definition, .. }| {
                    definition.list_sources().into_iter().map(|source| {
                        let (group, shards) = (
                            definition.group,
                            Vec::from_iter(definition.iter_shards_of_source(source)),
                        );
                        let text = format!(
                            "shards {} from group {source} to group {group}",
                            join_values(&shards)
                        );
                        (text, json!({"shards": shards, "source": source, "group": group}))
                    })
                });
            let (texts, moves): (Vec<_>, Vec<_>) = moves.unzip();
            let text = texts.join("; ");
            describe!("move {text}", moves)
        }
        Action::SetVenueStatus { status, proposed_at } => {
            let venue_status = get_variant_name(&status);
            add_proposal_time(
                describe!("set the venue's status to {venue_status}", venue_status),
                proposed_at,
            )
        }
        Action::DelistPair { .. } => describe!("delist {pair} and cancel its orders", pair),
        Action::ChangeTickSize { successor, tick_size, .. } => describe!(
            "cancel the orders in {pair} and list it as #{successor} with tick size {tick_size}",
            pair,
            successor,
            tick_size
        ),
        Action::SetAdministrators { ref authority, proposed_at } => {
            add_proposal_time(describe_replacement("administrators", authority), proposed_at)
        }
        Action::SetCustodians { ref authority, proposed_at } => {
            add_proposal_time(describe_replacement("custodians", authority), proposed_at)
        }
        Action::SetFrozen { is_frozen, proposed_at } => {
            let text = if is_frozen {
                "freeze the account and cancel its orders"
            } else {
                "unfreeze the account"
            };
            add_proposal_time(describe!("{text}", is_frozen), proposed_at)
        }
        Action::SetOwnerKey { owner_key, proposed_at } => add_proposal_time(
            describe!("remove all keys and orders, and make {owner_key} the owner key", owner_key),
            proposed_at,
        ),
        Action::ReverseDeposit { asset, amount } => {
            describe_funds("reverse a deposit of", asset, amount)
        }
        Action::ReturnTransfer(ref proof) => describe_action(formatter, &proof.to_transfer_back()),
        Action::TransferBack { source, amount, .. } => {
            describe!("return a transfer of {amount} to shard {source}", amount, source)
        }
        #[cfg(feature = "next-rules")]
        Action::Echo(value) => describe!("echo {value}", value),
        Action::Unrecognized(_) => {
            Report::new("an action of a later release".to_owned(), json!({}))
        }
        Action::NoOperation => Report::new("record a tag".to_owned(), json!({})),
        Action::CollectFees { asset } => {
            let asset = formatter.format_asset(asset);
            describe!("collect the fees in {asset}", asset)
        }
    }
}

fn describe_protection_change(change: &ProtectionChange) -> Report {
    let ProtectionChange { mode, band_ppm, band_window_s, proposed_at, .. } = *change;
    let settings = [
        mode.map(|mode| format!("mode {}", get_variant_name(&mode))),
        band_ppm.map(|band_ppm| format!("dynamic band {band_ppm} ppm")),
        band_window_s.map(|band_window_s| format!("band window {band_window_s} s")),
    ];
    let text = join_values(settings.into_iter().flatten());
    add_proposal_time(describe!("{text}", mode, band_ppm, band_window_s), proposed_at)
}

fn add_proposal_time(report: Report, time: Timestamp) -> Report {
    let proposed_at = format_time(time);
    report.merge(", ", describe!("proposed at {proposed_at}", proposed_at))
}

fn describe_replacement(role: &str, authority: &Authority) -> Report {
    let Authority { threshold: new_threshold, keys: new_keys } = authority;
    let key_list = join_values(new_keys);
    describe!("replace the {role} with {new_threshold} of {key_list}", new_threshold, new_keys)
}

pub fn get_pair(action: &Action) -> Option<PairId> {
    action.get_operands().map(|operands| operands.pair)
}

fn describe_order(formatter: &ShardFormatter, order: Order) -> Report {
    let (pair, side) = (formatter.format_pair(order.pair), get_variant_name(&order.side));
    let quantity = formatter.format_quantity(order.pair, order.quantity);
    let price = order.price.map(|price| formatter.format_price(order.pair, price));
    let (time_in_force, self_trade) = (get_variant_name(&order.time_in_force), order.self_trade);
    let good_till = match order.time_in_force {
        TimeInForce::GoodTillTime(time) => Some(format_time(time)),
        _ => None,
    };
    let limit = price.as_deref().unwrap_or("market");
    let duration = good_till.as_ref().map_or(time_in_force.clone(), |time| format!("until {time}"));
    describe!(
        "{side} {quantity} {pair} at {limit}, {duration}",
        pair,
        side,
        quantity,
        price,
        time_in_force,
        good_till,
        self_trade
    )
}

fn describe_stop_order(formatter: &ShardFormatter, stop_order: StopOrder) -> Report {
    let format_price = |price| formatter.format_price(stop_order.order.pair, price);
    let stop_price = format_price(stop_order.stop_price);
    let take_profit_price = stop_order.take_profit_price.map(format_price);
    let bracket = take_profit_price.as_ref().map(|price| format!(", take-profit price {price}"));
    let bracket = bracket.unwrap_or_default();
    describe_order(formatter, stop_order.order)
        .merge(", ", describe!("stop price {stop_price}{bracket}", stop_price, take_profit_price))
}

fn describe_listing(formatter: &ShardFormatter, market: &Market, rules: &MarketRules) -> Report {
    let Market { pair: pair_id, name: pair, tick_size, lot_size, .. } = market;
    if market.shard != formatter.shard {
        let listing_shard = market.shard;
        return describe!(
            "reserve the name {pair:?} for shard {listing_shard}",
            pair,
            listing_shard
        );
    }
    let [base, quote] = [market.base, market.quote].map(|asset| formatter.format_asset(asset));
    let listed = qcx_client::Pair {
        market: market.clone(),
        base_name: base.clone(),
        quote_name: quote.clone(),
    };
    describe!("list pair {pair:?} as #{pair_id}", pair, pair_id)
        .merge(", ", describe!("base {base}, quote {quote}", base, quote))
        .merge(", ", describe!("tick size {tick_size}, lot size {lot_size}", tick_size, lot_size))
        .merge(": ", describe_rules(rules, |price| listed.format_price(price)))
}

pub fn describe_rules(rules: &MarketRules, format_price: impl Fn(Price) -> String) -> Report {
    let MarketRules { maker_fee_ppm, taker_fee_ppm, min_notional, .. } = rules;
    let status = get_variant_name(&rules.status);
    let mut report = Report::new(
        format!(
            "{status}, maker fee {maker_fee_ppm} ppm, taker fee {taker_fee_ppm} ppm, minimum notional {min_notional}"
        ),
        json!(rules),
    );
    if let Some([min, max]) = rules.price_band.map(|band| [band.min, band.max].map(format_price)) {
        report.text += &format!(", price band {min} to {max}");
        report.json["price_band"] = json!([min, max]);
    }
    if let Some(order_count) = rules.max_open_orders {
        report.text += &format!(", at most {order_count} open orders");
    }
    report
}

fn describe_fill(
    formatter: &ShardFormatter,
    pair: PairId,
    (trade_id, fill): (TradeId, Fill),
) -> Report {
    let quantity = formatter.format_quantity(pair, fill.quantity);
    let (price, fee) = (formatter.format_price(pair, fill.price), fill.fee);
    let fee_text = if fee == Amount::ZERO { String::new() } else { format!(", fee {fee}") };
    describe!("[{trade_id}] filled {quantity} at {price}{fee_text}", quantity, price, fee, trade_id)
}

pub fn describe_execution(
    formatter: &ShardFormatter,
    sequence: Sequence,
    event: &Event,
    outcome: &Outcome,
) -> Report {
    let pair = get_pair(&event.action).unwrap_or_default();
    let report = describe_outcome(formatter, sequence, pair, outcome);
    describe_event(formatter, event).merge("\n  ", report)
}

fn describe_outcome(
    formatter: &ShardFormatter,
    sequence: Sequence,
    pair: PairId,
    outcome: &Outcome,
) -> Report {
    let has_fills = matches!(outcome, Outcome::Placed { fills, .. } if !fills.is_empty());
    let describe_remainder = |open: Quantity, cancelled: Quantity| {
        let [open_quantity, cancelled_quantity] =
            [open, cancelled].map(|quantity| formatter.format_quantity(pair, quantity));
        match (open.0, cancelled.0) {
            // A buy with a quote amount can end without a fill and without a cancelled lot.
            (0, 0) if has_fills => {
                ("filled", describe!("completely filled", open_quantity, cancelled_quantity))
            }
            (0, _) => (
                "cancelled",
                describe!("{cancelled_quantity} cancelled", open_quantity, cancelled_quantity),
            ),
            _ => ("open", describe!("{open_quantity} open", open_quantity, cancelled_quantity)),
        }
    };
    let (status, mut report) = match *outcome {
        Outcome::Placed { ref fills, open_quantity, cancelled_quantity } => {
            let (status, remainder) = describe_remainder(open_quantity, cancelled_quantity);
            let reports = outcome
                .iter_fills(formatter.shard, sequence)
                .map(|fill| describe_fill(formatter, pair, fill))
                .collect();
            (
                status,
                Report::join("fills", reports)
                    .merge(if fills.is_empty() { "" } else { "\n" }, remainder),
            )
        }
        Outcome::Reduced { open_quantity, cancelled_quantity } => {
            describe_remainder(open_quantity, cancelled_quantity)
        }
        Outcome::CancelledAll { order_count } => {
            ("cancelled", describe!("orders cancelled: {order_count}", order_count))
        }
        Outcome::Applied | Outcome::EntryAuthorized(_) => {
            ("applied", Report::new("applied", json!({})))
        }
        Outcome::TransferredOut { transfer_index, .. } => {
            ("applied", describe!("debited as transfer {transfer_index}", transfer_index))
        }
        Outcome::FeesCollected { amount } => ("applied", describe!("collected {amount}", amount)),
        #[cfg(feature = "next-rules")]
        Outcome::Echoed(value) => ("applied", describe!("echoed {value}", value)),
        Outcome::Unrecognized(_) => {
            ("unrecognized", Report::new("executed, with an outcome of a later release", json!({})))
        }
        Outcome::Rejected(reason) => {
            let message = reason.to_string();
            ("rejected", describe!("REJECTED: {message}", reason, message))
        }
    };
    report.text = report.text.replace('\n', "\n  ");
    (report.json["status"], report.json["sequence"]) = (json!(status), json!(sequence));
    report
}

fn describe_record(formatter: &ShardFormatter, record: &Record) -> Report {
    let mut report = match *record {
        Record::Executed { sequence, ref event, ref outcome } => {
            describe_execution(formatter, sequence, event, outcome)
        }
        Record::MakerFill {
            sequence,
            fill_index,
            pair: pair_id,
            order: id,
            side,
            open_quantity,
            ..
        } => {
            let fill = record.iter_fills(formatter.shard).next().expect("a MakerFill has one fill");
            let (pair, side) = (formatter.format_pair(pair_id), get_variant_name(&side));
            let open_quantity = formatter.format_quantity(pair_id, open_quantity);
            describe!("ID {id}: resting {side} in {pair}", id, side, pair, sequence, fill_index)
                .merge(" ", describe_fill(formatter, pair_id, fill))
                .merge(", ", describe!("{open_quantity} open", open_quantity))
        }
        Record::OrderRemoved { sequence, pair, order: id, quantity, cause } => {
            let (quantity, pair) =
                (formatter.format_quantity(pair, quantity), formatter.format_pair(pair));
            let cause = get_variant_name(&cause);
            describe!(
                "ID {id}: {quantity} in {pair} removed ({cause})",
                id,
                quantity,
                pair,
                cause,
                sequence
            )
        }
        Record::Triggered(ref triggered) => {
            let TriggeredOrder { sequence, number: id, order, ref outcome } = **triggered;
            describe!("ID {id}: stop triggered", id)
                .merge(": ", describe_order(formatter, order))
                .merge("\n  ", describe_outcome(formatter, sequence, order.pair, outcome))
        }
        Record::Rebate(Rebate { sequence, fill_index, amount: rebate }) => {
            let trade_id = TradeId { shard: formatter.shard, sequence, fill_index };
            describe!("[{trade_id}] rebate {rebate}", trade_id, rebate, sequence)
        }
        Record::RemainderCancelled(CancelledRemainder { sequence, order: id, cause }) => {
            let cause = get_variant_name(&cause);
            describe!("ID {id}: remainder cancelled ({cause})", id, cause, sequence)
        }
        Record::Tagged { number: id, ref event_tag, .. } => {
            let (tag, metadata) = (event_tag.id.escape_debug().to_string(), &event_tag.metadata);
            describe!("ID {id}: tagged {tag}", id, tag, metadata)
        }
        Record::Bot { number: id, bot } => describe!("ID {id}: sent by bot {bot}", id, bot),
        Record::Skipped { ref event, cause, .. } => describe_event(formatter, event)
            .merge("\n  ", describe!("NOT EXECUTED: {cause}", cause)),
        Record::SkippedPart { request, cause } => {
            describe!("Request {request} NOT EXECUTED: {cause}", request, cause)
        }
        Record::Unrecognized(_) => Report::new("A record of a later release", json!({})),
    };
    report.json["type"] = json!(get_variant_name(record));
    report
}

pub fn describe_update(formatter: &ShardFormatter, update: &AccountUpdate) -> Report {
    let mut origin = describe_origin(update.account, update.shard);
    if let Some(feed_index) = update.feed_index {
        origin = origin.merge(", ", describe!("update {feed_index}", feed_index));
    }
    let records = update.records.iter().map(|record| describe_record(formatter, record));
    origin.merge("\n", Report::join("records", records.collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buy_with_quote_without_a_fill_is_not_filled() {
        let genesis = qcx_protocol::testing::create_test_genesis(1, 1);
        let directory = qcx_client::MarketDirectory::from_genesis(&genesis);
        let formatter = ShardFormatter::new(directory.into(), ShardId(0));
        let self_trade = Default::default();
        let action = Action::BuyWithQuote { pair: PairId(0), amount: Amount::ONE, self_trade };
        let (open_quantity, cancelled_quantity) = (Quantity(0), Quantity(0));
        let outcome = Outcome::Placed { fills: Vec::new(), open_quantity, cancelled_quantity };
        let report =
            describe_execution(&formatter, 1, &Event::new(OrderNumber(1), action), &outcome);
        assert_eq!(report.json["status"], "cancelled");
    }
}
