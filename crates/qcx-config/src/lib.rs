//! The TOML files that nodes and clients share: genesis, committee changes, topology and keys.
//! Writes are atomic and durable. Errors name the file, the cause and, for syntax, the line.

mod committee_file;
mod follower_file;
mod key_file;
mod toml_file;
mod venue_files;
mod watcher;

pub use committee_file::{get_committee_path, load_committees, save_committees};
pub use follower_file::{AuthorizedFollower, load_followers};
pub use key_file::{KeyFile, get_sealing_seed_path};
pub use toml_file::{ConfigError, load_toml, save_toml};
pub use venue_files::{load_genesis, load_topology, save_genesis, save_topology, split_address};
pub use watcher::FileWatcher;
