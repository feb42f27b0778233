//! Counts the branches that exist for a rare situation, so that a test can assert that it has
//! produced that situation. Without such an assertion, a change of timing lets the test pass
//! without reaching the branch. The counts are per thread, and a simulation runs in one thread.

use std::cell::Cell;

macro_rules! define_rare_paths {
    ($($(#[$documentation:meta])* $variant:ident,)*) => {
        /// A branch whose absence was once a bug.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum RarePath {
            $($(#[$documentation])* $variant,)*
        }

        impl RarePath {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name of this path's counter in a simulation's statistics.
            pub const fn get_counter_name(self) -> &'static str {
                match self {
                    $(Self::$variant => concat!("path ", stringify!($variant)),)*
                }
            }
        }
    };
}

define_rare_paths! {
    /// A replica commits the last block of its history, although no known QC commits it.
    HistoryTailCommitted,
    /// A leader has no other work, but no known QC commits its root.
    UnprovenRootNeedsView,
    /// After a failed view, a leader omits requests that two logs name and that it does not hold.
    LeaderOmitsMissingRequests,
    /// A voter lacks a request that the uncommitted parent of the proposal expires.
    VoterSkipsExpiredRequest,
    /// A replica fetches a request that two committed logs hold, in order to timestamp it.
    CommittedRequestFetched,
    /// A committed block's horizon is ahead of the log clock.
    ClockRaisedToHorizon,
    /// The fair time of a pending request is ahead of both the horizon and the log clock.
    ClockRaisedToFairTime,
    /// A block that a replica wrote before its restart is ahead of its log clock.
    ClockRaisedToWrittenBlock,
    /// A client samples the replicas' clocks because a submission has no answer.
    ClocksSampledWhileWaiting,
    /// A disconnected node's clock sample would change a client's estimate of shard time.
    StaleClockSampleIgnored,
    /// A client has an estimate of shard time, but signs nothing because no node would receive it.
    SigningWaitsForSession,
    /// A read's `min_time` is more than a request's lifetime ahead of the estimated shard time.
    ReadTimeoutCapped,
    /// An expiry check outlasts its own timeout, because the caller's deadline is later.
    ExpiryCheckExtended,
    /// A replica opens a block with the request keys that a peer has served, instead of shares.
    BlockOpenedWithServedKeys,
    /// A replica takes a block's verdicts from one peer, because a certified header covers them.
    BlockOpenedWithHeader,
    /// A seat's new holder gets a pair key of its predecessor.
    PairKeyHandedOver,
    /// The merge raises a sealed request's fair time because of its predecessor.
    RequestWaitsForPredecessor,
}

thread_local! {
    static COUNTS: [Cell<u64>; RarePath::ALL.len()] = const { [const { Cell::new(0) }; _] };
}

impl RarePath {
    #[inline]
    pub fn record_if(self, is_reached: bool) {
        if is_reached {
            COUNTS.with(|counts| counts[self as usize].update(|count| count + 1));
        }
    }

    /// Returns how often the current thread has reached this path.
    pub fn get_count(self) -> u64 {
        COUNTS.with(|counts| counts[self as usize].get())
    }
}
