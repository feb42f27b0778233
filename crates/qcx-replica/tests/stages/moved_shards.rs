//! A frontend whose node hosts a dedicated group beside a group of the genesis.

use crate::fixture::*;
use qcx_protocol::message::NodeMessage;
use qcx_protocol::{GroupId, ShardId};
use qcx_replica::frontend::*;
use qcx_replica::{ConnectionId, Effect, Stage};

#[test]
#[should_panic(expected = "release 0.1.0 cannot decode ShardMoved")]
fn known_issue_client_of_the_first_release_gets_no_announcement_of_another_shards_move() {
    let group = ShardId(0).to_dedicated_group();
    let context = FrontendContext {
        groups: vec![GroupId(1), group],
        ..TestVenue::new(2, 2).create_frontend_context()
    };
    let mut frontend = Frontend::new(context, FrontendConfig::default(), [1; 32]);
    let notice = FrontendNotice::Keys { changes: [].into(), is_complete: true };
    let (connection, mut outbox) = (ConnectionId { frontend_index: 0, serial: 0 }, Vec::new());
    for input in [FrontendInput::Notice(group, notice), FrontendInput::Connected(connection)] {
        frontend.handle(input, START_TIME, &mut outbox);
    }
    let is_announcement =
        |effect| matches!(effect, Effect::SendToClient(_, NodeMessage::ShardMoved { .. }));
    assert!(!outbox.into_iter().any(is_announcement), "release 0.1.0 cannot decode ShardMoved");
}
