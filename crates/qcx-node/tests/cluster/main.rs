//! Four nodes in one process, with real sockets, TLS and disks.

mod clients;
mod fixture;
mod monitoring;
mod peers;
mod raw_connection;
mod shared_log;
mod startup;
mod timestamps;
mod trading;
