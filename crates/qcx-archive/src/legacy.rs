//! Finds the objects that earlier releases have stored.

use object_store::ObjectStore;
use object_store::path::Path;

/// Releases up to 0.3.0 percent-encoded characters such as `ü`, `~` and `%` in a bucket's keys.
#[derive(Clone, Debug)]
pub struct PrefixCandidates {
    pub literal: Path,
    encoded: Path,
}

impl PrefixCandidates {
    /// Empty segments are dropped. A prefix that no URL can express, such as one with a segment
    /// `..` or a control character, has only its encoded form.
    pub fn new(prefix: &str) -> Self {
        let segments = Vec::from_iter(prefix.split('/').filter(|segment| !segment.is_empty()));
        let encoded = Path::from(prefix);
        Self { literal: Path::parse(segments.join("/")).unwrap_or(encoded.clone()), encoded }
    }

    /// Returns the encoded prefix only if it has objects. Sends no request if both are equal.
    pub async fn select_prefix(&self, store: &dyn ObjectStore) -> object_store::Result<Path> {
        let Self { literal, encoded } = self;
        let has_objects = async |prefix| {
            store.list_with_delimiter(Some(prefix)).await.map(|list| !list.objects.is_empty())
        };
        if literal == encoded || !has_objects(encoded).await? {
            return Ok(literal.clone());
        }
        if has_objects(literal).await? {
            let cause = format!(
                "both {literal} and {encoded}, which releases up to 0.3.0 used for it, hold objects; \
                 move the outdated ones away"
            );
            return Err(object_store::Error::Generic { store: "S3", source: cause.into() });
        }
        Ok(encoded.clone())
    }
}
