//! An operator's public identity, and its encodings.

use crate::PublicKey;
use crate::sealing::SealingPublicKey;
use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Operator {
    pub name: String,
    pub signing_key: PublicKey,
    /// The Ed25519 key that the operator's nodes present in TLS handshakes.
    pub tls_key: PublicKey,
    /// In the binary encoding, it extends the bytes of `tls_key`. An operator without one thus has
    /// the encoding of release 0.3.0, on which cluster IDs and receipts depend.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealing_key: Option<SealingPublicKey>,
}

impl Serialize for Operator {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let mut keys = self.tls_key.0.to_vec();
        keys.extend(self.sealing_key.iter().flat_map(|key| key.0));
        (&self.name, self.signing_key, Bytes::from(keys)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Operator {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (name, signing_key, keys) = <(_, _, &[u8])>::deserialize(deserializer)?;
        let (&tls_key, suffix) =
            keys.split_first_chunk().ok_or_else(|| Error::custom("tls_key is too short"))?;
        let sealing_key = (!suffix.is_empty()).then(|| suffix.try_into().map(SealingPublicKey));
        let sealing_key = sealing_key.transpose().map_err(Error::custom)?;
        Ok(Self { name, signing_key, tls_key: PublicKey(tls_key), sealing_key })
    }
}
