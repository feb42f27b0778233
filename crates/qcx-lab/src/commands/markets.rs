//! `qcx-lab markets`

use crate::options::WorkloadOptions;
use anyhow::Result;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: WorkloadOptions,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let listing = arguments.source.load_workload()?.listing;
    let mut writer = csv::Writer::from_writer(std::io::stdout());
    writer.write_record("pair,base,quote,tick_size,lot_size,shard,expected_load".split(','))?;
    for (market, load) in listing.markets.iter().zip(&listing.expected_loads) {
        let [base, quote] =
            [market.base, market.quote].map(|asset| &listing.assets[asset.0 as usize]);
        writer.serialize((
            &market.name,
            base,
            quote,
            market.tick_size,
            market.lot_size,
            market.shard,
            load,
        ))?;
    }
    Ok(writer.flush()?)
}
