//! One module per command. Each has `Arguments`, whose documentation is the command's help, and `run`.

mod account;
mod admin;
mod api_key;
mod approve;
mod audit;
mod backup;
mod balance;
mod book;
mod cancel;
mod cancel_all;
mod cluster;
mod committee;
mod credit_transfer;
mod dead_man_switch;
mod demo;
mod deposit;
mod disaster_recovery;
mod doctor;
mod evidence;
mod export;
mod fee_rates;
mod gateway;
mod genesis;
mod init;
mod keygen;
mod load;
mod markets;
mod node;
mod onboard;
mod operator;
mod order;
mod orders;
mod prune;
mod recover;
mod reduce;
mod refund_transfer;
mod register;
mod replace;
mod restore;
mod salvage;
mod status;
mod submit;
mod transfer;
mod venue;
mod verify;
mod watch;
mod withdraw;

use crate::context::Context;
use crate::report::Report;

macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $(#[command(allow_negative_numbers = true)] $variant(Box<$module::Arguments>),)*
        }

        impl Command {
            pub fn run(self, context: &Context) -> anyhow::Result<Report> {
                match self {
                    $(Self::$variant(arguments) => $module::run(context, *arguments),)*
                }
            }
        }
    };
}

// In the order of `qcx --help`.
define_commands! {
    Demo => demo,
    Cluster => cluster,
    Load => load,
    Gateway => gateway,

    Order => order,
    Replace => replace,
    Reduce => reduce,
    Cancel => cancel,
    CancelAll => cancel_all,
    DeadManSwitch => dead_man_switch,

    Status => status,
    Orders => orders,
    Balance => balance,
    FeeRates => fee_rates,
    Book => book,
    Markets => markets,
    Watch => watch,
    Verify => verify,

    Keygen => keygen,
    ApiKey => api_key,
    Register => register,
    Deposit => deposit,
    Onboard => onboard,
    Withdraw => withdraw,
    Transfer => transfer,
    CreditTransfer => credit_transfer,
    RefundTransfer => refund_transfer,
    Account => account,
    Admin => admin,
    Approve => approve,
    Submit => submit,

    Operator => operator,
    Genesis => genesis,
    Venue => venue,
    Init => init,
    Node => node,
    Doctor => doctor,
    Evidence => evidence,
    Audit => audit,
    Export => export,
    Backup => backup,
    Restore => restore,
    Salvage => salvage,
    Prune => prune,
    Recover => recover,
    DisasterRecovery => disaster_recovery,
    Committee => committee,
}
