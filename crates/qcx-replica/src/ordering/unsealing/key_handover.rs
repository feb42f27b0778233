//! Provides the master keys of any epoch. A seat's new holder fetches those of its predecessor, because
//! a block of either epoch can hold requests that were sealed before the change.

use crate::ReplicaContext;
use crate::ordering::OrderingMessage;
use crate::ordering::environment::Environment;
use crate::ordering::message::PeerError;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::sealing::{MasterKeys, PairKey, is_epoch_accepted};
use qcx_protocol::{Epoch, OperatorId, Timestamp};
use std::collections::BTreeMap;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct KeyHandover {
    /// Its signing key only derives the sealing key here.
    context: ReplicaContext,
    /// The epochs whose keys were needed and absent, each with the time of its next fetch.
    fetch_times: BTreeMap<Epoch, Timestamp>,
}

impl KeyHandover {
    pub fn new(context: &ReplicaContext) -> Self {
        Self { context: context.clone(), fetch_times: BTreeMap::new() }
    }

    /// Derives the keys that clients and new blocks need, or starts to fetch them.
    pub fn prepare_current_keys(&mut self, env: &Environment) {
        let epoch = env.committees().epoch();
        for epoch in [epoch, epoch.saturating_sub(1)] {
            if is_sealing(env, epoch) {
                self.find_master_keys(env, epoch);
            }
        }
    }

    fn derive_keys(&self, env: &Environment, epoch: Epoch) {
        let ReplicaContext { committees, operator, signing_key, .. } = &self.context;
        if let Ok(committee) = env.committees().get_committee(epoch) {
            committees.keyring().derive_keys(committee, *operator, signing_key);
        }
    }

    /// Returns `None`, and makes `poll` fetch the keys, if only a predecessor could derive them.
    pub fn find_master_keys(&mut self, env: &Environment, epoch: Epoch) -> Option<MasterKeys> {
        self.derive_keys(env, epoch);
        let keys = self.context.committees.keyring().get_master_keys(epoch);
        if keys.is_none() {
            self.fetch_times.entry(epoch).or_default();
        }
        keys
    }

    /// Returns the master keys of all epochs that a block of `block_epoch` opens, if none is missing.
    pub fn list_accepted_keys(
        &self,
        env: &Environment,
        block_epoch: Epoch,
    ) -> Option<Vec<MasterKeys>> {
        let epochs = (0..=block_epoch).rev().take_while(|&it| is_epoch_accepted(block_epoch, it));
        let epochs = epochs.filter(|&epoch| is_sealing(env, epoch));
        epochs.map(|epoch| self.context.committees.keyring().get_master_keys(epoch)).collect()
    }

    pub fn poll(&mut self, env: &mut Environment) {
        let keyring = self.context.committees.keyring();
        self.fetch_times.retain(|&epoch, _| keyring.get_master_keys(epoch).is_none());
        for (&epoch, fetch_at) in &mut self.fetch_times {
            if env.poll_deadline(*fetch_at) {
                *fetch_at = env.now + RETRY_INTERVAL;
                env.schedule_poll(*fetch_at);
                env.broadcast_message(OrderingMessage::FetchPairKey(epoch));
            }
        }
    }

    /// A pair key tells `peer` only what its seat knew in `epoch`. A retired key's connection may outlast
    /// the change, so it gets none of the epoch of its successor.
    pub fn serve_pair_key(&self, env: &mut Environment, peer: OperatorId, epoch: Epoch) {
        if env.committees().has_seat_changed(peer, epoch) {
            self.derive_keys(env, epoch);
            if let Some(key) = self.context.committees.keyring().get_pair_key(epoch, peer) {
                env.send_message(peer, OrderingMessage::PairKey(epoch, key));
            }
        }
    }

    pub fn receive_pair_key(
        &self,
        env: &Environment,
        peer: OperatorId,
        (epoch, key): (Epoch, PairKey),
    ) -> Result<(), PeerError> {
        let keyring = self.context.committees.keyring();
        let committee = env.committees().get_committee(epoch)?;
        // The third key is kept too, because the next seat's successor may need it.
        if env.committees().has_seat_changed(env.operator, epoch)
            && keyring.get_pair_key(epoch, peer).is_none()
        {
            if !keyring.insert_pair_key(committee, (env.operator, peer), key) {
                return Err(PeerError::Malformed("pair key does not match the sealing keys"));
            }
            RarePath::PairKeyHandedOver.record_if(true);
        }
        Ok(())
    }
}

pub(super) fn is_sealing(env: &Environment, epoch: Epoch) -> bool {
    env.committees().get_committee(epoch).is_ok_and(|committee| committee.is_sealing())
}
