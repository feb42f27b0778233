//! Limits the large requests that one account has in the pool.
//!
//! An account can send each node different requests, which the replicas must exchange before any later
//! order executes. So their bytes are a delay for every account, long before they fill the pool.

use crate::ordering::SenderKind;
use foldhash::HashMap;
use qcx_protocol::{AccountId, SignedRequest};

/// Only the bytes of a request beyond these count. A sealed request with a few events has fewer.
const FREE_REQUEST_BYTES: usize = 512;
const MAX_ACCOUNT_BYTES: usize = 4 << 20;
/// From this total on, `MAX_CONGESTED_ACCOUNT_BYTES` applies. It is the burst that one proposal may relay.
const CONGESTED_BYTES: usize = 8 << 20;
const MAX_CONGESTED_ACCOUNT_BYTES: usize = 256 << 10;

/// Only an account's own keys use its limit. All anonymous senders share one.
type Payer = (SenderKind, Option<AccountId>);

fn select_payer(request: &SignedRequest, sender: SenderKind) -> Payer {
    (sender, (sender != SenderKind::Anonymous).then_some(request.account))
}

#[derive(Debug, Default)]
pub(super) struct AccountLimit {
    /// None is 0.
    byte_counts: HashMap<Payer, usize>,
    total_byte_count: usize,
}

fn count_charged_bytes(request: &SignedRequest) -> usize {
    request.as_bytes().len().saturating_sub(FREE_REQUEST_BYTES)
}

impl AccountLimit {
    pub fn is_chargeable(request: &SignedRequest) -> bool {
        count_charged_bytes(request) > 0
    }

    pub fn is_reached(&self, request: &SignedRequest, sender: SenderKind) -> bool {
        let is_congested = self.total_byte_count >= CONGESTED_BYTES;
        let limit = if is_congested { MAX_CONGESTED_ACCOUNT_BYTES } else { MAX_ACCOUNT_BYTES };
        self.byte_counts
            .get(&select_payer(request, sender))
            .is_some_and(|&byte_count| byte_count >= limit)
    }

    /// `request` must be chargeable.
    pub fn charge_request(&mut self, request: &SignedRequest, sender: SenderKind) {
        *self.byte_counts.entry(select_payer(request, sender)).or_default() +=
            count_charged_bytes(request);
        self.total_byte_count += count_charged_bytes(request);
    }

    pub fn refund_request(&mut self, request: &SignedRequest, sender: SenderKind) {
        let payer = select_payer(request, sender);
        let byte_count = self.byte_counts.get_mut(&payer).expect("it was charged");
        *byte_count -= count_charged_bytes(request);
        self.total_byte_count -= count_charged_bytes(request);
        if *byte_count == 0 {
            self.byte_counts.remove(&payer);
        }
    }
}
