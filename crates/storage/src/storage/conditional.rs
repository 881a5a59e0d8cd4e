//! A small file that several processes replace, each only if it is still as they last read it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use object_store::{GetOptions, ObjectStoreExt, PutMode, UpdateVersion};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::location::Service;
use super::{Storage, blocking, local};
use crate::{Error, Result};

/// Google's store takes one write a second to an object.
const GOOGLES_WRITE_GAP: Duration = Duration::from_secs(1);

/// Tells one content of a file from all others. Contents must never repeat.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Revision(UpdateVersion);

/// What a look at a file found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FileLook {
    /// There is no such file.
    Nothing,
    /// It still has the revision that the caller knows.
    Unchanged,
    /// It has these contents.
    Changed(Bytes, Revision),
}

impl Revision {
    fn of_local(bytes: &[u8]) -> Self {
        let hash = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(bytes));
        Self(UpdateVersion { e_tag: Some(hash), version: None })
    }
}

impl Storage {
    /// Reads a whole file, unless its revision is the `known` one.
    pub async fn get_if_changed(
        &self,
        location: &str,
        known: Option<&Revision>,
    ) -> Result<FileLook> {
        let (store, path) = self.resolve(location)?;
        let is_local = self.locate(location)?.local().is_some();
        let if_none_match = known.filter(|_| !is_local).and_then(|known| known.0.e_tag.clone());
        let read = async {
            let reply = store
                .get_opts(&path, GetOptions { if_none_match, ..GetOptions::default() })
                .await?;
            let (e_tag, version) = (reply.meta.e_tag.clone(), reply.meta.version.clone());
            Ok((reply.bytes().await?, Revision(UpdateVersion { e_tag, version })))
        };
        match read.await {
            Ok((bytes, stored)) => {
                let revision = if is_local { Revision::of_local(&bytes) } else { stored };
                let is_known = Some(&revision) == known;
                Ok(if is_known { FileLook::Unchanged } else { FileLook::Changed(bytes, revision) })
            }
            Err(object_store::Error::NotModified { .. }) => Ok(FileLook::Unchanged),
            Err(object_store::Error::NotFound { .. }) => Ok(FileLook::Nothing),
            Err(error) => Err(Error::of_store_or_denied(location, error)),
        }
    }

    /// Writes a file if it has the `expected` revision or, without one, if it does not exist.
    /// Returns none if the condition fails, which it also does on a repeat of a write that landed.
    pub async fn replace(
        &self,
        location: &str,
        bytes: Bytes,
        expected: Option<&Revision>,
    ) -> Result<Option<Revision>> {
        if let Some(file) = self.locate(location)?.local() {
            let (revision, expected) = (Revision::of_local(&bytes), expected.cloned());
            let write = move || match expected {
                Some(expected) => replace_local(&file, &bytes, &expected),
                None => local::write(&file, &*bytes, false),
            };
            return match blocking(location, move || Ok(write())).await? {
                Ok(is_written) => Ok(is_written.then_some(revision)),
                Err(cause) => Err(Error::Store(format!("{location}: {cause}"))),
            };
        }
        let (store, path) = self.resolve(location)?;
        await_turn(location).await;
        let write = |mode: PutMode| store.put_opts(&path, bytes.clone().into(), mode.into());
        let expected = expected.map(|expected| &expected.0);
        let mut written = write(expected.cloned().map_or(PutMode::Create, PutMode::Update)).await;
        // On Google's store a read goes by the contents, and a write by the generation. Only that
        // changes if the same contents are stored again, as by a restore, so no read would mend this.
        if let (Err(object_store::Error::Precondition { .. }), Some(expected)) =
            (&written, expected)
            && Service::of(location) == Some(Service::Gcs)
            && let Ok(found) = store.head(&path).await
            && found.e_tag.is_some()
            && found.e_tag == expected.e_tag
            && found.version != expected.version
        {
            let renewed = UpdateVersion { e_tag: found.e_tag, version: found.version };
            written = write(PutMode::Update(renewed)).await;
        }
        match written {
            Ok(written) => Ok(Some(Revision(written.into()))),
            Err(
                object_store::Error::AlreadyExists { .. }
                | object_store::Error::Precondition { .. }
                | object_store::Error::NotFound { .. },
            ) => Ok(None),
            Err(error) => Err(Error::of_store(location, error)),
        }
    }

    /// Makes sure that a small file, which many processes write alike, has these contents at some moment of the call.
    ///
    /// Their writes would use up those that Google's store allows, so there another's is as good as our own.
    pub async fn put_shared(&self, location: &str, bytes: Bytes) -> Result<()> {
        if Service::of(location) != Some(Service::Gcs) {
            return self.put(location, bytes).await;
        }
        let is_there = || async { self.get(location).await.is_ok_and(|found| found == bytes) };
        if is_there().await {
            return Ok(());
        }
        let anothers = async {
            loop {
                sleep(GOOGLES_WRITE_GAP / 4).await;
                if is_there().await {
                    break;
                }
            }
        };
        tokio::select! {
            written = self.put(location, bytes.clone()) => written,
            () = anothers => Ok(()),
        }
    }

    /// Makes the store's `failure` an [`Error::Denied`] if it lacks the bucket, or denies us a read of `file`.
    pub async fn as_denial(&self, failure: Error, file: Option<&str>) -> Error {
        if let (Error::Store(_), Some(file)) = (&failure, file)
            && let Err(denial @ Error::Denied(_)) = self.get_if_changed(file, None).await
        {
            return denial;
        }
        match failure {
            Error::Store(_) if failure.is_out_of_reach() => Error::Denied(failure.to_string()),
            failure => failure,
        }
    }
}

/// Waits until the store takes another of this process's writes to `location`.
async fn await_turn(location: &str) {
    static NEXT_TURNS: Mutex<BTreeMap<String, Instant>> = Mutex::new(BTreeMap::new());
    if Service::of(location) != Some(Service::Gcs) {
        return;
    }
    let turn = {
        let (mut turns, now) = (NEXT_TURNS.lock(), Instant::now());
        turns.retain(|_, next| *next > now);
        let next = turns.entry(location.to_owned()).or_insert(now);
        std::mem::replace(next, *next + GOOGLES_WRITE_GAP)
    };
    sleep_until(turn).await;
}

/// The folder is locked only for the comparison and the rename, so that a process is most unlikely
/// to be paused while it holds the lock.
fn replace_local(path: &Path, bytes: &[u8], expected: &Revision) -> io::Result<bool> {
    let parent = path.parent().ok_or(ErrorKind::InvalidFilename)?;
    let replace = || {
        let mut staged = tempfile::Builder::new().make_in(parent, |name| File::create_new(name))?;
        staged.write_all(bytes)?;
        staged.as_file().sync_all()?;
        let folder = File::open(parent)?;
        folder.lock()?;
        if Revision::of_local(&fs::read(path)?) != *expected {
            return Ok(false);
        }
        staged.persist(path)?;
        folder.unlock()?;
        folder.sync_all().map(|()| true)
    };
    match replace() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        replaced => replaced,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn of_several_writers_with_one_revision_just_one_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let storage = Storage::with_bucket("b", Arc::new(object_store::memory::InMemory::new()));
        for location in [format!("{}/a/state", folder.path().display()), "s3://b/state".into()] {
            let mut known = None;
            for round in 0..20 {
                let contents = |writer| Bytes::from(format!("{round} {writer}"));
                let write = |writer| storage.replace(&location, contents(writer), known.as_ref());
                let outcomes = join_all((0..8).map(write)).await.into_iter().enumerate();
                let won: Vec<_> = outcomes.filter_map(|(i, it)| Some((i, it.unwrap()?))).collect();
                let [(winner, revision)] = &won[..] else { panic!("{won:?}") };
                let found = storage.get_if_changed(&location, known.as_ref()).await.unwrap();
                assert_eq!(found, FileLook::Changed(contents(*winner), revision.clone()));
                known = Some(revision.clone());
            }
            let look = || storage.get_if_changed(&location, known.as_ref());
            assert_eq!(look().await, Ok(FileLook::Unchanged));
            storage.delete(&location).await.unwrap();
            assert_eq!(storage.replace(&location, "late".into(), known.as_ref()).await, Ok(None));
            assert_eq!(look().await, Ok(FileLook::Nothing));
        }
    }
}
