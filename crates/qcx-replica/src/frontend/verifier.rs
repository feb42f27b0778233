//! Batch verification in which an invalid signature costs its sender and not its batch.
//!
//! Established connections share batches, new connections share other batches, and a connection
//! that has sent an invalid signature is quarantined in batches of its own. A failed batch is
//! bisected. Nothing more is verified for a connection that has reached its limit of invalid
//! signatures.

use super::sessions::Sessions;
use crate::ConnectionId;
use qcx_protocol::Digest;
use qcx_protocol::signature::{SignatureDomain, SignedBytes, verify_batch};
use rand_chacha::ChaCha20Rng;

/// Valid signatures after which a connection is established. To make one established batch fail, a
/// sender must first spend about as much time on signing as bisecting a typical batch takes.
const ESTABLISHED_SIGNATURE_COUNT: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum BatchClass {
    Established,
    New,
    Quarantined(ConnectionId),
}

impl BatchClass {
    /// A larger batch is cheaper per signature, and costs more to bisect.
    fn get_max_batch_size(self) -> usize {
        match self {
            Self::Established => 2_048,
            Self::New | Self::Quarantined(_) => 64,
        }
    }
}

pub struct Verifier {
    pub cluster_id: Digest,
    pub max_invalid_signatures: u32,
    pub rng: ChaCha20Rng,
}

/// The state of one `verify_signatures` call.
struct Verification<'a> {
    domain: SignatureDomain,
    items: &'a [(ConnectionId, SignedBytes<'a>)],
    sessions: &'a mut Sessions,
    verdicts: Vec<bool>,
}

impl Verifier {
    /// Returns one verdict per item and updates the signature counts in `sessions`. The verdict is
    /// also false if the connection is closed or has reached `max_invalid_signatures`.
    pub fn verify_signatures(
        &mut self,
        domain: SignatureDomain,
        items: &[(ConnectionId, SignedBytes<'_>)],
        sessions: &mut Sessions,
    ) -> Vec<bool> {
        let classify_item = |(index, &(connection, _))| {
            let session = sessions.get(connection)?;
            let class = if session.invalid_signature_count > 0 {
                BatchClass::Quarantined(connection)
            } else if session.valid_signature_count < ESTABLISHED_SIGNATURE_COUNT {
                BatchClass::New
            } else {
                BatchClass::Established
            };
            Some((class, index))
        };
        let mut classified: Vec<_> = items.iter().enumerate().filter_map(classify_item).collect();
        classified.sort_unstable();
        let verdicts = vec![false; items.len()];
        let mut verification = Verification { domain, items, sessions, verdicts };
        for class in classified.chunk_by(|left, right| left.0 == right.0) {
            let batch_count = class.len().div_ceil(class[0].0.get_max_batch_size());
            let batch_size = class.len().div_ceil(batch_count);
            for batch in class.chunks(batch_size) {
                self.bisect_batch(batch.iter().map(|item| item.1).collect(), &mut verification);
            }
        }
        verification.verdicts
    }

    fn bisect_batch(&mut self, mut indices: Vec<usize>, verification: &mut Verification<'_>) {
        let Verification { domain, items, sessions, verdicts } = verification;
        indices.retain(|&index| {
            let session = sessions.get(items[index].0);
            session.is_some_and(|session| !self.is_over_limit(session.invalid_signature_count))
        });
        let batch: Vec<_> = indices.iter().map(|&index| items[index].1).collect();
        let is_valid = verify_batch(*domain, &self.cluster_id, &batch, &mut self.rng);
        if !is_valid && indices.len() > 1 {
            let second_half = indices.split_off(indices.len() / 2);
            self.bisect_batch(indices, verification);
            return self.bisect_batch(second_half, verification);
        }
        for index in indices {
            verdicts[index] = is_valid;
            if let Some(session) = sessions.get_mut(items[index].0) {
                session.valid_signature_count += u64::from(is_valid);
                session.invalid_signature_count += u32::from(!is_valid);
            }
        }
    }

    pub fn is_over_limit(&self, invalid_signature_count: u32) -> bool {
        invalid_signature_count >= self.max_invalid_signatures.max(1)
    }
}
