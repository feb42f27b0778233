//! Gives requests their verdicts, in batches and on several threads.

use crate::workers::Workers;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::signature::{SignatureDomain, verify_batch};
use qcx_protocol::{Digest, SignedRequest};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const COEFFICIENT_DOMAIN: HashDomain = HashDomain::new("qcx/1/request-coefficients");
const MIN_REQUESTS_PER_THREAD: usize = 64;
const MAX_BATCH_SIZE: usize = 512;
/// A failed batch is divided into this many.
const SPLIT_FACTOR: usize = 16;

/// Returns whether all signatures are valid. Sets the verdicts if so, or if `batch` has one request.
pub fn verify_together(cluster_id: &Digest, batch: &[&SignedRequest]) -> bool {
    // Fiat-Shamir: a digest covers key, message and signature, so no signer can predict `rng`.
    let digests: Vec<_> = batch.iter().map(|request| request.digest().0).collect();
    let mut rng = ChaCha20Rng::from_seed(COEFFICIENT_DOMAIN.hash_bytes(digests.as_flattened()).0);
    let items: Vec<_> = batch.iter().map(|request| request.as_signed_bytes()).collect();
    let is_valid = verify_batch(SignatureDomain::Request, cluster_id, &items, &mut rng);
    if is_valid || batch.len() == 1 {
        batch.iter().for_each(|request| request.set_verdict(is_valid));
    }
    is_valid
}

/// Sets the verdict of every request.
pub fn verify_requests(cluster_id: &Digest, requests: &[&SignedRequest]) {
    for batch in requests.chunks(MAX_BATCH_SIZE) {
        if !verify_together(cluster_id, batch) && batch.len() > 1 {
            let parts = batch.chunks(batch.len().div_ceil(SPLIT_FACTOR));
            parts.for_each(|part| verify_requests(cluster_id, part));
        }
    }
}

/// Verifies the requests that have no verdict.
pub fn complete_verdicts(cluster_id: Digest, requests: &[SignedRequest], workers: &Workers) {
    let unverified: Vec<_> =
        requests.iter().filter(|request| request.verdict().is_none()).collect();
    let thread_count =
        (unverified.len() / MIN_REQUESTS_PER_THREAD).clamp(1, workers.thread_count());
    if thread_count == 1 {
        verify_requests(&cluster_id, &unverified);
        return;
    }
    let jobs = unverified.chunks(unverified.len().div_ceil(thread_count)).map(|part| {
        let part: Vec<_> = part.iter().copied().cloned().collect();
        move || verify_requests(&cluster_id, &Vec::from_iter(&part))
    });
    workers.run_jobs(jobs.collect());
}
