//! Installs a strategy in a node, switches it on and off, and counts its actions.

use crate::eavesdropper::Eavesdropper;
use crate::forgery::{forge_clock, forge_subkey};
use crate::ordering::AttackStage;
use crate::{Decryption, Strategy};
use qcx_node::{BoxedFrontend, StageWrapper};
use qcx_protocol::{OperatorId, SignedRequest, Timestamp};
use qcx_replica::frontend::FrontendContext;
use qcx_replica::{Effect, Outbox, Replica, ReplicaContext, Stage};
use qcx_simulator::NodeStages;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};

type BoxedStage<Input> = Box<dyn Stage<Input = Input>>;

/// Follows the protocol until `set_active(true)`. Clones share the switch and the counters.
#[derive(Clone)]
pub struct Adversary {
    strategy: Strategy,
    is_active: Arc<AtomicBool>,
    action_counts: Arc<Mutex<BTreeMap<&'static str, u64>>>,
    decryptions: Option<Sender<Decryption>>,
    forwarded_requests: Arc<Mutex<Vec<SignedRequest>>>,
}

impl Adversary {
    pub fn new(strategy: Strategy) -> Self {
        let (is_active, action_counts, decryptions, forwarded_requests) = Default::default();
        Self { strategy, is_active, action_counts, decryptions, forwarded_requests }
    }

    /// Makes the replicas that it wraps from now on report each event that they can read.
    pub fn start_eavesdropping(&mut self) -> Receiver<Decryption> {
        let (sender, receiver) = mpsc::channel();
        self.decryptions = Some(sender);
        receiver
    }

    pub(crate) fn forward_request(&self, request: SignedRequest) {
        self.forwarded_requests.lock().expect("a push does not panic").push(request);
    }

    pub(crate) fn take_forwarded_requests(&self) -> Vec<SignedRequest> {
        std::mem::take(&mut self.forwarded_requests.lock().expect("a push does not panic"))
    }

    pub fn strategy(&self) -> Strategy {
        self.strategy
    }

    pub fn set_active(&self, is_active: bool) {
        self.is_active.store(is_active, Ordering::Relaxed);
    }

    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::Relaxed)
    }

    /// How often the adversary has deviated from the protocol, by kind of deviation.
    pub fn get_action_counts(&self) -> BTreeMap<&'static str, u64> {
        self.action_counts.lock().expect("counting does not panic").clone()
    }

    pub(crate) fn count_action(&self, action: &'static str) {
        let mut counts = self.action_counts.lock().expect("counting does not panic");
        let count = counts.entry(action).or_default();
        *count += 1;
        if count.is_power_of_two() {
            tracing::info!(action, count, "adversary");
        }
    }

    /// The argument that makes `operator` run this adversary in a simulation.
    pub fn to_simulated(&self, operator: OperatorId) -> qcx_simulator::Adversary {
        let mut adversary = self.clone();
        let wrap_stages = move |context: &ReplicaContext, stages: NodeStages| NodeStages {
            replica: adversary.wrap_replica(context, stages.replica),
            frontend: adversary.edit_frontend(context.operator, stages.frontend),
        };
        qcx_simulator::Adversary::Wrapped(operator, Box::new(wrap_stages))
    }

    fn edit_frontend(&self, operator: OperatorId, frontend: BoxedFrontend) -> BoxedFrontend {
        match self.strategy {
            Strategy::Forge | Strategy::ForgeHeights => self.edit_effects(frontend, forge_clock),
            Strategy::FalseSubkeys => {
                self.edit_effects(frontend, move |effect| forge_subkey(operator, effect))
            }
            _ => frontend,
        }
    }

    fn edit_effects<Input: 'static>(
        &self,
        stage: BoxedStage<Input>,
        edit_effect: impl Fn(&mut Effect) -> Option<&'static str> + Send + 'static,
    ) -> BoxedStage<Input> {
        Box::new(EditedStage { stage, edit_effect, adversary: self.clone() })
    }
}

impl StageWrapper for Adversary {
    fn wrap_replica(&mut self, context: &ReplicaContext, mut replica: Replica) -> Replica {
        for attack in self.strategy.create_attacks() {
            let stage = AttackStage::new(replica.ordering, attack, context.clone(), self.clone());
            replica.ordering = Box::new(stage);
        }
        for forge in self.strategy.list_forgeries() {
            let context = context.clone();
            let edit_effect = move |effect: &mut Effect| forge(&context, effect);
            replica.ordering = self.edit_effects(replica.ordering, edit_effect.clone());
            replica.verification = self.edit_effects(replica.verification, edit_effect.clone());
            replica.execution = self.edit_effects(replica.execution, edit_effect.clone());
            replica.history = self.edit_effects(replica.history, edit_effect.clone());
            replica.lookups = self.edit_effects(replica.lookups, edit_effect.clone());
            replica.checkpoints = self.edit_effects(replica.checkpoints, edit_effect);
        }
        if let Some(decryptions) = self.decryptions.clone() {
            replica.ordering =
                Box::new(Eavesdropper::new(replica.ordering, context.clone(), decryptions));
        }
        replica
    }

    fn wrap_frontend(&mut self, context: &FrontendContext, stage: BoxedFrontend) -> BoxedFrontend {
        self.edit_frontend(context.operator, stage)
    }
}

struct EditedStage<Input, Edit> {
    stage: BoxedStage<Input>,
    /// Returns the name of the action if it changed the effect.
    edit_effect: Edit,
    adversary: Adversary,
}

impl<Input, Edit: Fn(&mut Effect) -> Option<&'static str>> EditedStage<Input, Edit> {
    fn apply_edits(&self, effects: &mut [Effect]) {
        if self.adversary.is_active() {
            let actions = effects.iter_mut().filter_map(&self.edit_effect);
            actions.for_each(|action| self.adversary.count_action(action));
        }
    }
}

impl<Input, Edit: Fn(&mut Effect) -> Option<&'static str> + Send> Stage
    for EditedStage<Input, Edit>
{
    type Input = Input;

    fn handle(&mut self, input: Input, now: Timestamp, outbox: &mut Outbox) {
        let first_index = outbox.len();
        self.stage.handle(input, now, outbox);
        self.apply_edits(&mut outbox[first_index..]);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let first_index = outbox.len();
        let deadline = self.stage.poll(now, outbox);
        self.apply_edits(&mut outbox[first_index..]);
        deadline
    }
}
