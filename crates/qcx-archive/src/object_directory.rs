//! A blocking interface to the objects under one prefix.

use crate::legacy::PrefixCandidates;
use crate::read_cache::{Access, ArchivedFile, ReadCache};
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, RetryConfig};
use qcx_storage::disk::{FileReader, PRIVATE_FILE_MODE, make_private_directory};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{fmt, fs, io};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;

/// S3 allows 10,000 parts of at least 5 MiB.
const PART_SIZE: u64 = 8 << 20;

pub(crate) fn read_parts(
    file: &dyn FileReader,
) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>>> {
    let size = file.get_size()?;
    let offsets = (0..size).step_by(PART_SIZE as usize);
    Ok(offsets.map(move |offset| file.read_range(offset, PART_SIZE.min(size - offset) as usize)))
}

/// How long a cancelled upload may take to remove its parts.
const ABORT_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name("archive-io")
        .enable_all()
        .build();
    runtime.expect("cannot start the archive's I/O threads")
});

/// Written as `s3://bucket/prefix` or as a directory path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum StorageLocation {
    Directory(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl std::str::FromStr for StorageLocation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parts = text
            .split_once("://")
            .map(|(scheme, path)| (scheme, path.split_once('/').unwrap_or((path, ""))));
        match parts {
            None if !text.is_empty() => Ok(Self::Directory(text.into())),
            Some((scheme, (bucket, prefix)))
                if scheme.eq_ignore_ascii_case("s3") && !bucket.is_empty() =>
            {
                Ok(Self::S3 { bucket: bucket.to_owned(), prefix: prefix.to_owned() })
            }
            _ => Err(format!("location {text:?} is neither a directory nor s3://bucket/prefix")),
        }
    }
}

impl TryFrom<String> for StorageLocation {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for StorageLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}

impl From<StorageLocation> for String {
    fn from(location: StorageLocation) -> Self {
        location.to_string()
    }
}

#[derive(Clone, Debug)]
enum Store {
    Bucket(Arc<dyn ObjectStore>),
    Directory(PathBuf),
}

#[derive(Clone, Debug)]
pub struct ObjectDirectory {
    store: Store,
    /// Empty until a request has chosen between `prefix_candidates`.
    prefix: Arc<OnceCell<Path>>,
    prefix_candidates: PrefixCandidates,
    /// The part of `prefix` that is the same in every location.
    pub(crate) subdirectory: String,
    /// The directory that holds the objects, if they are on the local file system.
    local_directory: Option<PathBuf>,
    cancellation: CancellationToken,
}

fn open_bucket(bucket: &str) -> io::Result<impl ObjectStore> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Without a key, the library would ask the machine's metadata service for credentials.
    if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
        let message = format!("s3://{bucket} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let retry = RetryConfig {
        max_retries: 2,
        retry_timeout: Duration::from_secs(10),
        ..RetryConfig::default()
    };
    Ok(builder.with_retry(retry).build()?)
}

impl ObjectDirectory {
    /// Sends no request. Requests fail while a directory location does not exist. S3 is configured by the `AWS_*`
    /// environment variables.
    pub fn open(location: &StorageLocation, subdirectory: &str) -> io::Result<Self> {
        let (store, prefix) = match location {
            StorageLocation::Directory(path) => (Store::Directory(path.clone()), ""),
            StorageLocation::S3 { bucket, prefix } => {
                (Store::Bucket(Arc::new(open_bucket(bucket)?)), prefix.as_str())
            }
        };
        let local_directory = match location {
            StorageLocation::Directory(path) => Some(path.join(subdirectory)),
            StorageLocation::S3 { .. } => None,
        };
        Ok(Self {
            store,
            prefix: Arc::default(),
            prefix_candidates: PrefixCandidates::new(&format!("{prefix}/{subdirectory}")),
            subdirectory: subdirectory.to_owned(),
            local_directory,
            cancellation: CancellationToken::new(),
        })
    }

    /// Blocking calls fail with `Interrupted` once `cancellation` is cancelled.
    pub(crate) fn with_cancellation(self, cancellation: CancellationToken) -> Self {
        Self { cancellation, ..self }
    }

    fn run_request<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> io::Result<T> {
        let result = RUNTIME.block_on(self.cancellation.run_until_cancelled(request));
        Ok(result.ok_or(io::ErrorKind::Interrupted)??)
    }

    pub(crate) fn wait_until(&self, deadline: Instant) -> io::Result<()> {
        self.run_request(async {
            tokio::time::sleep_until(deadline.into()).await;
            Ok(())
        })
    }

    /// An absent directory may be an unmounted volume. It is neither created nor taken for an empty one.
    fn open_store(&self) -> io::Result<Arc<dyn ObjectStore>> {
        match &self.store {
            Store::Bucket(store) => Ok(store.clone()),
            Store::Directory(path) => {
                let store = LocalFileSystem::new_with_prefix(path).map_err(io::Error::other)?;
                Ok(Arc::new(store.with_fsync(true)))
            }
        }
    }

    pub(crate) fn is_local_directory(&self) -> bool {
        self.local_directory.is_some()
    }

    pub(crate) fn check_file_exists(&self, name: &str) -> io::Result<()> {
        self.run_request(self.open_store()?.head(&self.get_path(name)?)).map(drop)
    }

    /// Returns `None` if the object does not exist.
    pub(crate) fn find_file_size(&self, name: &str) -> io::Result<Option<u64>> {
        match self.run_request(self.open_store()?.head(&self.get_path(name)?)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            object => Ok(Some(object?.size)),
        }
    }

    /// Fails if a bucket sends no answer in time. A listing has no such limit, because it may be long.
    pub fn check_responsive(&self) -> io::Result<()> {
        let Store::Bucket(store) = &self.store else { return Ok(()) };
        let request = store.head(&self.prefix_candidates.literal);
        let probe = async { tokio::time::timeout(PROBE_TIMEOUT, request).await };
        Ok(RUNTIME.block_on(probe).map(drop)?)
    }

    async fn resolve_prefix(&self) -> object_store::Result<&Path> {
        let select_prefix = || async {
            match &self.store {
                Store::Bucket(store) => self.prefix_candidates.select_prefix(&**store).await,
                Store::Directory(_) => Ok(self.prefix_candidates.literal.clone()),
            }
        };
        self.prefix.get_or_try_init(select_prefix).await
    }

    fn get_prefix(&self) -> io::Result<Path> {
        self.run_request(self.resolve_prefix()).cloned()
    }

    fn get_path(&self, name: &str) -> io::Result<Path> {
        Ok(self.get_prefix()?.join(name))
    }

    /// Returns each file's size by name.
    pub fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        let (store, prefix) = (self.open_store()?, self.get_prefix()?);
        let objects = self.run_request(store.list_with_delimiter(Some(&prefix)))?.objects;
        let files = objects
            .iter()
            .filter_map(|object| Some((object.location.filename()?.to_owned(), object.size)));
        Ok(files.collect())
    }

    pub(crate) fn read_file(&self, name: &str) -> io::Result<Bytes> {
        let (store, path) = (self.open_store()?, self.get_path(name)?);
        self.run_request(async { store.get(&path).await?.bytes().await })
    }

    /// Its reads wait for the object.
    pub(crate) fn open_reader(&self, name: &str, size: u64) -> ArchivedFile {
        let cache = Arc::new(ReadCache::new(self.clone(), true));
        ArchivedFile::new(cache, name, size, Access::Records)
    }

    /// Returns at once, and passes the bytes of `range` to `complete`.
    pub(crate) fn start_read(
        &self,
        name: String,
        range: Range<u64>,
        complete: impl FnOnce(io::Result<Bytes>) + Send + 'static,
    ) {
        let directory = self.clone();
        RUNTIME.spawn(async move {
            let fetch =
                directory.cancellation.run_until_cancelled(directory.fetch_range(&name, range));
            complete(fetch.await.unwrap_or_else(|| Err(io::ErrorKind::Interrupted.into())))
        });
    }

    async fn fetch_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let path = self.resolve_prefix().await?.clone().join(name);
        let bytes = self.open_store()?.get_range(&path, range.clone()).await?;
        if bytes.len() as u64 != range.end - range.start {
            let message = format!("object {name} ends before offset {}", range.end);
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        Ok(bytes)
    }

    /// Atomically and durably stores `file`. `before_part` receives the
    /// size of each part, and may delay or cancel the upload.
    pub(crate) fn upload_file(
        &self,
        name: &str,
        file: &dyn FileReader,
        mut before_part: impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut upload =
            self.run_request(self.open_store()?.put_multipart(&self.get_path(name)?))?;
        // The upload has created the directory, and has written nothing yet.
        self.local_directory.as_deref().map_or(Ok(()), make_private_directory)?;
        let result = read_parts(file)?.try_for_each(|part| {
            let part = part?;
            before_part(part.len() as u64)?;
            self.run_request(async { upload.put_part(part.into()).await })
        });
        let result = result.and_then(|()| self.run_request(upload.complete()));
        let abort_upload =
            async { io::Result::Ok(tokio::time::timeout(ABORT_TIMEOUT, upload.abort()).await??) };
        if result.is_err()
            && let Err(error) = RUNTIME.block_on(abort_upload)
        {
            tracing::warn!(name, %error, "cannot remove an incomplete upload");
        }
        result?;
        self.local_directory.as_ref().map_or(Ok(()), |directory| {
            fs::set_permissions(directory.join(name), fs::Permissions::from_mode(PRIVATE_FILE_MODE))
        })
    }

    /// An interrupted upload to a directory leaves a file `<name>#<number>`, which no listing shows.
    /// No other upload may be running.
    pub(crate) fn remove_partial_uploads(&self) -> io::Result<()> {
        let Some(directory) = self.local_directory.as_ref().filter(|path| path.is_dir()) else {
            return Ok(());
        };
        for entry in directory.read_dir()? {
            let path = entry?.path();
            let suffix = path.file_name().and_then(|name| name.to_str()?.rsplit_once('#'));
            if suffix.is_some_and(|(_, number)| number.parse::<u64>().is_ok()) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    pub(crate) fn remove_file(&self, name: &str) -> io::Result<()> {
        self.run_request(self.open_store()?.delete(&self.get_path(name)?))
    }

    pub(crate) fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let (source, destination) = (self.get_path(old_name)?, self.get_path(new_name)?);
        self.run_request(self.open_store()?.rename(&source, &destination))
    }

    pub(crate) fn move_file(&self, name: &str, subdirectory: &str) -> io::Result<()> {
        let destination = self.get_prefix()?.join(subdirectory).join(name);
        self.run_request(self.open_store()?.rename(&self.get_path(name)?, &destination))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    fn open_store(store: impl ObjectStore) -> ObjectDirectory {
        open_prefix(Arc::new(store), "group")
    }

    fn open_prefix(store: Arc<dyn ObjectStore>, prefix: &str) -> ObjectDirectory {
        ObjectDirectory {
            subdirectory: String::new(),
            store: Store::Bucket(store),
            prefix: Arc::default(),
            prefix_candidates: PrefixCandidates::new(prefix),
            local_directory: None,
            cancellation: CancellationToken::new(),
        }
    }

    fn put_object(store: &InMemory, key: &str) {
        RUNTIME.block_on(store.put(&Path::parse(key).unwrap(), "contents".into())).unwrap();
    }

    /// Returns the names that `prefix` lists after an upload, and checks that upload's `expected_key`.
    fn upload_and_list(store: &Arc<InMemory>, prefix: &str, expected_key: &str) -> Vec<String> {
        let directory = open_prefix(store.clone(), prefix);
        directory.upload_file("new", &Bytes::from("contents"), |_| Ok(())).unwrap();
        RUNTIME.block_on(store.head(&Path::parse(expected_key).unwrap())).unwrap();
        let directory = open_prefix(store.clone(), prefix);
        assert_eq!(directory.open_reader("new", 8).read_range(0, 8).unwrap(), b"contents");
        directory.list_files().unwrap().into_keys().collect()
    }

    #[test]
    fn keys_have_the_prefix_as_it_was_written() {
        for prefix in ["zürich", "~qcx/a b", "100%", "a%2Fb", "a#b?[c]*"] {
            let store = Arc::new(InMemory::new());
            put_object(&store, &format!("{prefix}/copied"));
            let names = upload_and_list(&store, &format!("/{prefix}//"), &format!("{prefix}/new"));
            assert_eq!(names, ["copied", "new"], "{prefix}");
        }
    }

    #[test]
    fn objects_under_the_encoded_prefix_of_an_earlier_release_stay_in_use() {
        for (prefix, encoded) in [("zürich", "z%C3%BCrich"), ("a%", "a%25"), ("a/..", "a/%2E%2E")]
        {
            let store = Arc::new(InMemory::new());
            put_object(&store, &format!("{encoded}/old"));
            assert_eq!(upload_and_list(&store, prefix, &format!("{encoded}/new")), ["new", "old"]);
        }
    }

    #[test]
    fn objects_under_both_prefixes_are_refused() {
        let store = Arc::new(InMemory::new());
        ["zürich/new", "z%C3%BCrich/old"].iter().for_each(|key| put_object(&store, key));
        let message = open_prefix(store, "zürich").list_files().unwrap_err().to_string();
        assert!(message.contains("both zürich and z%C3%BCrich"), "{message}");
    }

    #[test]
    fn absent_object_is_not_lost_before_a_listing() {
        let cache = ReadCache::new(open_store(InMemory::new()), false);
        let mut errors = std::iter::repeat_with(|| {
            cache.read_range("name", 1, 0..1, Access::Records).unwrap_err()
        });
        let error = errors.find(|error| error.kind() != io::ErrorKind::WouldBlock).unwrap();
        assert!(!qcx_storage::is_data_loss(&error), "{error}");
        assert!(cache.is_listing_due.into_inner());
    }

    #[test]
    fn start_does_not_wait_for_a_silent_bucket() {
        let delay = Duration::from_secs(60);
        let config = ThrottleConfig {
            wait_get_per_call: delay,
            wait_list_with_delimiter_per_call: delay,
            ..Default::default()
        };
        let archive = open_store(ThrottledStore::new(InMemory::new(), config));
        let config = serde_json::from_str(r#"{"location": "s3://bucket"}"#).unwrap();
        let (local, start_time) = (Arc::new(qcx_storage::MemoryDisk::new()), Instant::now());
        crate::ArchivedDisk::start(local, archive, config, Default::default(), || {}).unwrap();
        assert!(start_time.elapsed() < delay);
    }

    #[test]
    fn cancellation_ends_a_request_without_an_answer() {
        let config =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(60), ..Default::default() };
        let directory = open_store(ThrottledStore::new(InMemory::new(), config));
        let result = directory.upload_file("name", &Bytes::from("contents"), |_| {
            let cancellation = directory.cancellation.clone();
            std::thread::spawn(move || cancellation.cancel());
            Ok(())
        });
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::Interrupted);
    }
}
