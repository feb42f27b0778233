use crate::context::Context;
use crate::report::{Report, format_table};
use anyhow::Result;
use qcx_protocol::Genesis;
use qcx_protocol::genesis::Authority;
use serde_json::json;

/// Show the cluster ID, operators and authorities of the genesis file, offline
///
/// `qcx admin status` shows the current custodians and administrators.
#[derive(clap::Args)]
pub struct Arguments {}

pub fn run(context: &Context, _: Arguments) -> Result<Report> {
    Ok(describe_genesis(&context.load_genesis()?))
}

pub fn describe_genesis(genesis: &Genesis) -> Report {
    let Genesis { name, operators, custodians, administrators, .. } = genesis;
    let cluster_id = genesis.compute_cluster_id();
    let (pair_count, shard_count, group_count) =
        (genesis.markets.len(), genesis.shard_groups.len(), genesis.list_groups().len());
    let mut text = format!(
        "Venue {name:?} (pairs: {pair_count}, shards: {shard_count}, groups: {group_count})\nCluster ID {cluster_id}\n\n{}",
        format_table(
            &["name", "signing_key"],
            &operators.each_ref().map(|operator| json!(operator))
        )
    );
    let is_sealing = qcx_protocol::Committee::from_genesis(genesis).is_sealing();
    text += if is_sealing { "\n\nOrders are sealed" } else { "" };
    text += &format_authorities(custodians, administrators);
    let json = json!({
        "name": name,
        "cluster_id": cluster_id,
        "pair_count": pair_count,
        "shard_groups": genesis.shard_groups,
        "is_sealing": is_sealing,
        "operators": operators,
        "custodians": custodians,
        "administrators": administrators,
    });
    Report::new(text, json)
}

pub fn format_authorities(custodians: &Authority, administrators: &Authority) -> String {
    let mut text = String::new();
    for (role, authority) in [("Custodians", custodians), ("Administrators", administrators)] {
        text += &format!("\n\n{role}, any {} of:", authority.threshold);
        text.extend(authority.keys.iter().map(|key| format!("\n  {key}")));
    }
    text
}
