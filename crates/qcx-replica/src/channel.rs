//! Divides the groups into channels. The groups of a channel share two threads, and their
//! connections to each peer node. All nodes must agree, so this is part of the peer protocol.

use qcx_protocol::GroupId;

pub(crate) const CHANNEL_COUNT: u16 = 4;

/// Up to this many consecutive groups use only two channels, so that more share each packet.
const GROUPS_PER_CHANNEL_PAIR: u16 = 8;

/// Each bit is a parity, which balances consecutive groups and every 2nd or 4th.
pub(crate) fn select_channel(GroupId(group): GroupId) -> u16 {
    let compute_parity = |value: u16| (value.count_ones() % 2) as u16;
    2 * compute_parity(group / GROUPS_PER_CHANNEL_PAIR)
        + compute_parity(group % GROUPS_PER_CHANNEL_PAIR)
}

/// Returns the groups of each channel that has any, in the order of `groups`.
pub fn divide_into_channels(groups: &[GroupId]) -> Vec<Vec<GroupId>> {
    let mut channels = std::collections::BTreeMap::<_, Vec<_>>::new();
    for &group in groups {
        channels.entry(select_channel(group)).or_default().push(group);
    }
    channels.into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_and_strided_groups_are_balanced() {
        for (group_count, stride, expected_sizes) in [
            (2, 1, &[1; 2][..]),
            (8, 1, &[4; 2]),
            (8, 4, &[1; 2]),
            (16, 1, &[4; 4]),
            (64, 1, &[16; 4]),
            (64, 2, &[8; 4]),
            (64, 4, &[4; 4]),
            (64, 8, &[4; 2]),
            (64, 16, &[2; 2]),
        ] {
            let groups = Vec::from_iter((0..group_count).step_by(stride).map(GroupId));
            let sizes = Vec::from_iter(divide_into_channels(&groups).iter().map(Vec::len));
            assert_eq!(sizes, expected_sizes, "{group_count} groups with stride {stride}");
        }
    }
}
