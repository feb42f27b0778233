//! Gives requests their verdicts, in batches and on several threads.

use qcx_protocol::hash::HashDomain;
use qcx_protocol::signature::{SignatureDomain, verify_batch};
use qcx_protocol::{Digest, SignedRequest};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::ThreadPool;

const COEFFICIENT_DOMAIN: HashDomain = HashDomain::new("qcx/1/request-coefficients");
const MIN_REQUESTS_PER_THREAD: usize = 64;
const MAX_BATCH_SIZE: usize = 512;
/// A failed batch is divided into this many.
const SPLIT_FACTOR: usize = 16;

/// Sets the verdict of every request.
pub fn verify_requests(cluster_id: &Digest, requests: &[&SignedRequest]) {
    for batch in requests.chunks(MAX_BATCH_SIZE) {
        // Fiat-Shamir: a digest covers key, message and signature, so no signer can predict `rng`.
        let digests: Vec<_> = batch.iter().map(|request| request.digest().0).collect();
        let mut rng =
            ChaCha20Rng::from_seed(COEFFICIENT_DOMAIN.hash_bytes(digests.as_flattened()).0);
        let items: Vec<_> = batch.iter().map(|request| request.as_signed_bytes()).collect();
        let is_valid = verify_batch(SignatureDomain::Request, cluster_id, &items, &mut rng);
        if is_valid || batch.len() == 1 {
            batch.iter().for_each(|request| request.set_verdict(is_valid));
        } else {
            batch
                .chunks(batch.len().div_ceil(SPLIT_FACTOR))
                .for_each(|part| verify_requests(cluster_id, part));
        }
    }
}

pub struct RequestVerifier<'a> {
    pub cluster_id: Digest,
    pub workers: Option<&'a ThreadPool>,
}

impl RequestVerifier<'_> {
    /// Verifies the requests that have no verdict.
    pub fn complete_verdicts(&self, requests: &[SignedRequest]) {
        let unverified: Vec<_> =
            requests.iter().filter(|request| request.verdict().is_none()).collect();
        let max_thread_count = unverified.len() / MIN_REQUESTS_PER_THREAD;
        let Some(workers) = self.workers.filter(|_| max_thread_count > 1) else {
            return verify_requests(&self.cluster_id, &unverified);
        };
        let thread_count = max_thread_count.min(workers.current_num_threads() + 1);
        let (first, others) = unverified.split_at(unverified.len().div_ceil(thread_count));
        workers.in_place_scope(|scope| {
            for part in others.chunks(first.len()) {
                scope.spawn(|_| verify_requests(&self.cluster_id, part));
            }
            verify_requests(&self.cluster_id, first);
        });
    }
}
