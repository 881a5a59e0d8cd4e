//! Objects as plain files, `DIR/bucket/key`. A write is staged, synced and renamed into place.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tempfile::NamedTempFile;
use uuid::Uuid;

use super::error::{Result, S3Error};

/// The file that stands for a key ending in `/`.
const FOLDER_MARKER: &str = ".folder-marker";

/// Names one version of a file. It is not an MD5, and is shaped like a multipart ETag to say so.
pub fn etag(file: &Metadata) -> String {
    let (inode, seconds, size) = (file.ino() as u32, file.mtime() as u32, file.len() as u32);
    format!("\"{inode:08x}{seconds:08x}{:08x}{size:08x}-1\"", file.mtime_nsec())
}

/// The length of the file that has this `etag`, if that is under 4 GiB.
pub fn size_in(etag: &str) -> Option<u64> {
    u64::from_str_radix(etag.trim_matches('"').get(24..32)?, 16).ok()
}

pub fn etag_matches(header: &str, file: &Metadata) -> bool {
    let etag = etag(file);
    let is_same = |tag: &str| tag.trim().trim_matches('"') == etag.trim_matches('"');
    header == "*" || header.split(',').any(is_same)
}

#[derive(Default)]
pub struct EtagCondition<'a> {
    pub if_none_match: Option<&'a str>,
    pub if_match: Option<&'a str>,
}

impl EtagCondition<'_> {
    fn allows_replacing(&self, old: Option<&Metadata>) -> Result<()> {
        let Some(old) = old else {
            return self.if_match.map_or(Ok(()), |_| Err(S3Error::new(404, "NoSuchKey")));
        };
        if self.if_none_match.is_some_and(|tag| etag_matches(tag, old))
            || self.if_match.is_some_and(|tag| !etag_matches(tag, old))
        {
            return Err(S3Error::new(412, "PreconditionFailed"));
        }
        Ok(())
    }
}

pub struct Objects {
    root: PathBuf,
    staging: PathBuf,
}

fn is_bad_segment(segment: &str) -> bool {
    matches!(segment, "" | "." | ".." | FOLDER_MARKER) || segment.contains(['\0', '/'])
}

impl Objects {
    pub fn open(root: &Path) -> io::Result<Self> {
        let staging = root.join(".staging");
        fs::create_dir_all(&staging)?;
        Ok(Self { root: root.to_owned(), staging })
    }

    /// Excludes other threads and other processes. It makes check-then-rename atomic, and keeps a
    /// delete from pruning a folder that is about to be used.
    fn lock_names(&self) -> io::Result<File> {
        let lock = File::open(&self.staging)?;
        lock.lock()?;
        Ok(lock)
    }

    /// Makes the names in every folder above `path` durable.
    fn sync_folders(&self, path: &Path) -> io::Result<()> {
        for folder in path.ancestors().skip(1).take_while(|folder| folder.starts_with(&self.root)) {
            match File::open(folder) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                opened => opened?.sync_all()?,
            }
        }
        Ok(())
    }

    fn bucket_path(&self, bucket: &str) -> Result<PathBuf> {
        if is_bad_segment(bucket) || bucket.starts_with(['.', '_']) {
            return Err(S3Error::new(400, "InvalidBucketName"));
        }
        Ok(self.root.join(bucket))
    }

    pub fn existing_bucket(&self, bucket: &str) -> Result<PathBuf> {
        let path = self.bucket_path(bucket)?;
        if path.is_dir() { Ok(path) } else { Err(S3Error::new(404, "NoSuchBucket")) }
    }

    pub fn create_bucket(&self, bucket: &str) -> Result<()> {
        let path = self.bucket_path(bucket)?;
        fs::create_dir_all(&path)?;
        Ok(self.sync_folders(&path)?)
    }

    pub fn delete_bucket(&self, bucket: &str) -> Result<()> {
        let path = self.existing_bucket(bucket)?;
        fs::remove_dir(&path).map_err(|_| S3Error::new(409, "BucketNotEmpty"))?;
        Ok(self.sync_folders(&path)?)
    }

    pub fn buckets(&self) -> Result<Vec<String>> {
        let entries = fs::read_dir(&self.root)?.flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        let mut names: Vec<_> = names.filter(|name| self.existing_bucket(name).is_ok()).collect();
        names.sort();
        Ok(names)
    }

    fn path(&self, bucket: &str, key: &str) -> Result<PathBuf> {
        if key.strip_suffix('/').unwrap_or(key).split('/').any(is_bad_segment) {
            return Err(S3Error::new(400, "InvalidArgument")
                .because("keys with empty, . or .. segments are not supported"));
        }
        let path = self.bucket_path(bucket)?.join(key);
        Ok(if key.ends_with('/') { path.join(FOLDER_MARKER) } else { path })
    }

    /// Where a write to this key goes.
    pub fn target(&self, bucket: &str, key: &str) -> Result<PathBuf> {
        self.existing_bucket(bucket)?;
        self.path(bucket, key)
    }

    pub fn read(&self, bucket: &str, key: &str) -> Result<(File, Metadata)> {
        use io::ErrorKind::{NotADirectory, NotFound};
        match File::open(self.path(bucket, key)?).and_then(|file| Ok((file.metadata()?, file))) {
            Ok((metadata, file)) if metadata.is_file() => return Ok((file, metadata)),
            Err(error) if !matches!(error.kind(), NotFound | NotADirectory) => Err(error)?,
            _ => {}
        }
        self.existing_bucket(bucket)?;
        Err(S3Error::new(404, "NoSuchKey"))
    }

    pub fn stage(&self) -> Result<NamedTempFile> {
        Ok(NamedTempFile::new_in(&self.staging)?)
    }

    /// Durably moves a staged file into place if the condition holds, and returns its ETag.
    pub fn publish(
        &self,
        staged: NamedTempFile,
        to: &Path,
        when: &EtagCondition,
    ) -> Result<String> {
        // The kernel's own stamp is coarse: with a reused inode it could repeat an ETag.
        staged.as_file().set_modified(SystemTime::now())?;
        staged.as_file().sync_all()?;
        let lock = self.lock_names()?;
        when.allows_replacing(fs::metadata(to).ok().filter(Metadata::is_file).as_ref())?;
        fs::create_dir_all(to.parent().expect("a path under the root"))?;
        let file = staged.persist(to).map_err(io::Error::from)?;
        drop(lock);
        self.sync_folders(to)?;
        Ok(etag(&file.metadata()?))
    }

    /// Returns the length of the object, if there was one.
    pub fn delete(&self, bucket: &str, key: &str) -> Result<Option<u64>> {
        let (top, path) = (self.existing_bucket(bucket)?, self.path(bucket, key)?);
        let lock = self.lock_names()?;
        if !path.is_file() {
            return Ok(None);
        }
        // The last close frees the blocks, which is too slow to do under the lock.
        let file = File::open(&path)?;
        fs::remove_file(&path)?;
        for folder in path.ancestors().skip(1) {
            if folder == top || fs::remove_dir(folder).is_err() {
                break;
            }
        }
        drop(lock);
        self.sync_folders(&path)?;
        Ok(Some(file.metadata()?.len()))
    }

    pub fn create_upload(&self) -> Result<Uuid> {
        let id = Uuid::new_v4();
        fs::create_dir(self.staging.join(id.to_string()))?;
        Ok(id)
    }

    /// Takes part in an upload that another store may have begun.
    pub fn join_upload(&self, id: &str) -> Result<()> {
        let id = Uuid::parse_str(id).map_err(|_| S3Error::new(404, "NoSuchUpload"))?;
        Ok(fs::create_dir_all(self.staging.join(id.to_string()))?)
    }

    /// The folder of a multipart upload's parts.
    pub fn upload_folder(&self, id: &str) -> Result<PathBuf> {
        let folder = Uuid::parse_str(id).ok().map(|id| self.staging.join(id.to_string()));
        folder.filter(|folder| folder.is_dir()).ok_or_else(|| S3Error::new(404, "NoSuchUpload"))
    }

    /// What is known of a listed key, unless it has vanished since.
    pub fn metadata(&self, bucket: &str, key: &str) -> Option<Metadata> {
        fs::metadata(self.path(bucket, key).ok()?).ok()
    }

    /// Every key that starts with `prefix`, sorted. With `shallow`, a folder below the prefix is
    /// one entry that ends in `/`.
    pub fn list(&self, bucket: &str, prefix: &str, shallow: bool) -> Result<Vec<String>> {
        let top = self.existing_bucket(bucket)?;
        let start = &prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)];
        let mut found = Vec::new();
        if !start.is_empty() && self.path(bucket, start).is_err() {
            return Ok(found);
        }
        let mut folders = vec![start.to_owned()];
        while let Some(folder) = folders.pop() {
            // Entries may vanish meanwhile, which is no error.
            for entry in fs::read_dir(top.join(&folder)).into_iter().flatten().flatten() {
                let Ok(kind) = entry.file_type() else { continue };
                let key = match &*entry.file_name().to_string_lossy() {
                    FOLDER_MARKER => folder.clone(),
                    name if kind.is_dir() => format!("{folder}{name}/"),
                    name => format!("{folder}{name}"),
                };
                match key.starts_with(prefix) {
                    true if kind.is_dir() && !shallow => folders.push(key),
                    true => found.push(key),
                    false => {}
                }
            }
        }
        found.sort_unstable();
        Ok(found)
    }
}
