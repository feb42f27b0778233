//! Verifies the signatures of requests in batches.

use qcx_protocol::hash::HashDomain;
use qcx_protocol::signature::{SignatureDomain, verify_batch};
use qcx_protocol::{Digest, SignedRequest};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

const COEFFICIENT_DOMAIN: HashDomain = HashDomain::new("qcx/1/request-coefficients");
/// A longer job would save less than a tenth of its time, and its peers wait at most 20 ms for it.
pub const MAX_JOB_DURATION: Duration = Duration::from_millis(8);
/// A shorter job would spend much of its time on its wake-up and on the fixed cost of a batch.
pub const MIN_JOB_DURATION: Duration = Duration::from_micros(600);
/// A failed batch is divided into this many.
const SPLIT_FACTOR: usize = 16;

/// The request signatures that this process has verified outside its frontends. Only metrics read it.
pub static VERIFICATION_COUNT: AtomicU64 = AtomicU64::new(0);

/// The digests of requests whose signatures this replica has verified, or knows from its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdicts {
    pub valid: Vec<Digest>,
    pub invalid: Vec<Digest>,
}

impl Verdicts {
    pub fn push_verdict(&mut self, digest: Digest, is_valid: bool) {
        if is_valid { &mut self.valid } else { &mut self.invalid }.push(digest);
    }

    pub fn is_empty(&self) -> bool {
        self.valid.is_empty() && self.invalid.is_empty()
    }

    /// Yields each digest, and whether its signature is valid.
    pub fn iter(&self) -> impl Iterator<Item = (Digest, bool)> {
        let valid = self.valid.iter().map(|&digest| (digest, true));
        valid.chain(self.invalid.iter().map(|&digest| (digest, false)))
    }
}

/// Returns whether all signatures are valid.
pub fn verify_together<'a>(
    cluster_id: &Digest,
    batch: impl Iterator<Item = &'a SignedRequest> + Clone,
) -> bool {
    // Fiat-Shamir: a digest covers key, message and signature, so no signer can predict `rng`.
    let digests: Vec<_> = batch.clone().map(|request| request.digest().0).collect();
    let mut rng = ChaCha20Rng::from_seed(COEFFICIENT_DOMAIN.hash_bytes(digests.as_flattened()).0);
    let items: Vec<_> = batch.map(SignedRequest::as_signed_bytes).collect();
    VERIFICATION_COUNT.fetch_add(items.len() as u64, Ordering::Relaxed);
    verify_batch(SignatureDomain::Request, cluster_id, &items, &mut rng)
}

pub fn verify_requests(cluster_id: &Digest, requests: &[SignedRequest]) -> Verdicts {
    let (mut verdicts, mut batches) = (Verdicts::default(), vec![requests]);
    while let Some(batch) = batches.pop().filter(|batch| !batch.is_empty()) {
        let is_valid = verify_together(cluster_id, batch.iter());
        if is_valid || batch.len() == 1 {
            batch.iter().for_each(|request| verdicts.push_verdict(request.digest(), is_valid));
        } else {
            batches.extend(batch.chunks(batch.len().div_ceil(SPLIT_FACTOR)).rev());
        }
    }
    verdicts
}

/// `verification_time` is that of one signature.
pub fn compute_batch_size(job_duration: Duration, verification_time: Duration) -> usize {
    let job_duration = job_duration.clamp(MIN_JOB_DURATION, MAX_JOB_DURATION);
    (job_duration.as_nanos() / verification_time.as_nanos().max(1)).max(1) as usize
}

/// Divides `requests` into the fewest batches of equal size that do not exceed `max_size`.
pub fn split_into_batches(
    requests: &[SignedRequest],
    max_size: usize,
) -> std::slice::Chunks<'_, SignedRequest> {
    let batch_count = requests.len().div_ceil(max_size).max(1);
    requests.chunks(requests.len().div_ceil(batch_count).max(1))
}
