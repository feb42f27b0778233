//! The Rust SDK of qcx. Every result that it returns has been verified against the genesis file.
//!
//! | layer | use |
//! | --- | --- |
//! | [`Client`] | Applications: a cloneable handle with a background thread, async or blocking. |
//! | [`Driver`] | Many clients on the caller's own thread, for load generators. |
//! | [`ClientCore`] | The state machine without I/O, for other event loops and simulation. |
//!
//! Blocking code calls [`Wait::wait`]:
//!
//! ```no_run
//! use qcx_client::{Client, ClientConfig, ClientError, Wait};
//! use qcx_protocol::{AccountId, Genesis, SecretKey, event::Side, topology::Topology};
//!
//! fn buy(genesis: &Genesis, topology: &Topology, key: SecretKey) -> Result<(), ClientError> {
//!     let client = Client::new(genesis, topology, ClientConfig::default())?;
//!     let account = client.open_account(AccountId(7), key);
//!     let pair = client.find_pair("BTC-USD").wait()?;
//!     let order = pair.create_limit_order(Side::Buy, "42000.50", "0.25")?;
//!     let execution = account.place_order(&pair, order).wait()?;
//!     println!("{:?}, proven by {:?}", execution.outcome(), execution.to_receipt());
//!     Ok(())
//! }
//! ```
//!
//! Async code awaits the same calls, on any runtime:
//!
//! ```no_run
//! use qcx_client::{Account, ClientError, Pair};
//! use qcx_protocol::outcome::Record;
//!
//! async fn print_maker_fills(account: &Account, pair: &Pair) -> Result<(), ClientError> {
//!     let mut feed = account.subscribe_feed(pair.shard, None).await?;
//!     loop {
//!         for record in &feed.next_update().await?.update.records {
//!             if let Record::MakerFill { pair: id, fill, .. } = record
//!                 && *id == pair.pair
//!             {
//!                 println!("filled at {}", pair.format_price(fill.price));
//!             }
//!         }
//!     }
//! }
//! ```

mod book;
mod client;
mod core;
mod driver;
mod error;
mod markets;

pub use crate::core::*;
pub use book::LocalBook;
pub use client::*;
pub use driver::{ConnectionError, CoreIndex, Driver};
pub use error::ClientError;
pub use markets::{MarketDirectory, Pair};
pub use qcx_transport::{Clock, ReadPacer};
