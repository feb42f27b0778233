//! Entries that race with revocations, while replicas fail. The checker replays every event.

use crate::*;
use qcx_client::{Execution, SubmissionFailure};
use qcx_protocol::entry::EntryProof;
use qcx_protocol::event::{Action, ApiKey, Event, MIN_CLOCK_NUMBER, Scopes};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::{AccountId, OrderNumber, PairId, ShardId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SHARD: ShardId = ShardId(1);

fn submit_action(
    simulation: &mut Simulation,
    client: usize,
    shard: ShardId,
    action: Action,
) -> Submission {
    let number = OrderNumber(MIN_CLOCK_NUMBER + simulation.reserve_number(0).0);
    simulation.submit_unauthorized_event(client, shard, Event::new(number, action))
}

fn execute_action(
    simulation: &mut Simulation,
    client: usize,
    shard: ShardId,
    action: Action,
) -> Result<Result<Execution, SubmissionFailure>, Violation> {
    let submission = submit_action(simulation, client, shard, action);
    simulation.run_until(LIVENESS_LIMIT, |state| state.get_record(submission).result.is_some())?;
    Ok(simulation.get_record(submission).result.clone().expect("the event has a result"))
}

fn authorize_entry(simulation: &mut Simulation, client: usize) -> Result<Action, Violation> {
    let execution =
        execute_action(simulation, client, ShardId::REGISTRY, Action::AuthorizeEntry(SHARD))?;
    let proof = EntryProof::from_receipt(&execution.unwrap().to_receipt()).unwrap();
    Ok(Action::EnterShard(proof.into()))
}

#[test]
fn revoked_grant_stays_revoked_whenever_its_entry_executes() -> TestResult {
    for seed in 0..12 {
        println!("seed {seed}");
        let config = SimulationConfig { shard_count: 2, ..SimulationConfig::new(seed) };
        let (mut simulation, mut rng) =
            (Simulation::start(config, None)?, ChaCha8Rng::seed_from_u64(seed));
        let (simulation, secret_key) = (&mut simulation, derive_test_key("grant", 0));
        let (owner, key) = (0, secret_key.public_key());
        let trader = simulation.add_client_with_key(AccountId(0), secret_key);
        let grant = ApiKey { key, scopes: Scopes { withdraw: false, ..Scopes::ALL } };
        let cancellation = Action::CancelAll { pair: PairId(1) };
        for _ in 0..3 {
            execute_action(simulation, owner, ShardId::REGISTRY, Action::GrantKey(grant))?.unwrap();
            let entry = authorize_entry(simulation, trader)?;
            execute_action(simulation, trader, SHARD, entry)?.unwrap();
            execute_action(simulation, trader, SHARD, cancellation.clone())?.unwrap();

            let stale_entry = authorize_entry(simulation, trader)?;
            let fault = Fault::LosePower(vec![rng.random_range(0..4)]);
            simulation.inject_fault(fault, Duration::from_millis(rng.random_range(0..300)));
            execute_action(simulation, owner, ShardId::REGISTRY, Action::RevokeKey { key })?
                .unwrap();
            let entry = authorize_entry(simulation, owner)?;
            submit_action(simulation, trader, SHARD, stale_entry.clone());
            execute_action(simulation, owner, SHARD, entry)?.unwrap();
            for action in [stale_entry, cancellation.clone()] {
                assert!(execute_action(simulation, trader, SHARD, action)?.is_err());
            }
            simulation.heal_faults();
            simulation.wait_for_convergence()?;
        }
        simulation.check_liveness()?;
    }
    Ok(())
}
