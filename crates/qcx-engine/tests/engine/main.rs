//! Tests of the engine through its public API. `harness` checks the invariants after every block.

mod bots;
mod controls;
mod custody;
mod custody_from_state;
mod entries;
mod fee_tiers;
mod guards;
mod harness;
mod later_releases;
mod matching_rules;
mod metering;
mod number_zones;
mod protection;
mod reference;
mod reference_transfers;
mod released_envelopes;
mod requests;
mod result_sizes;
mod shard_move;
mod state;
mod stops;
mod streams;
mod tags;
mod venue_rules;
