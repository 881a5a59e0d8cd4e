//! Iceberg locations. They look like URLs but are not: `%`, `#`, `?` and `+` stand for themselves.

use std::path::{Component, PathBuf};

use object_store::path::Path;

use crate::{Error, Result};

/// Where a location points, whatever its spelling.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Location<'a> {
    /// The S3 bucket, or none for the local file system.
    pub bucket: Option<&'a str>,
    pub path: Path,
}

impl<'a> Location<'a> {
    pub fn parse(location: &'a str) -> Result<Self> {
        let invalid = |cause: &dyn std::fmt::Display| Error::unreadable(location, cause);
        let local = match location.split_once("://") {
            Some(("s3" | "s3a" | "s3n", rest)) => {
                let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
                let path = Path::parse(key).map_err(|cause| invalid(&cause))?;
                return Ok(Self { bucket: Some(bucket), path });
            }
            Some(("file", rest)) if rest.starts_with("localhost/") => &rest["localhost".len()..],
            Some(("file", rest)) => rest,
            Some(_) => return Err(invalid(&"only s3:// and file:// locations are supported")),
            None => location.strip_prefix("file:").unwrap_or(location),
        };
        let absolute = std::path::absolute(local).map_err(|cause| invalid(&cause))?;
        let mut parts = Vec::new();
        for component in absolute.components() {
            match component {
                Component::Normal(part) => parts.push(part.to_string_lossy()),
                Component::ParentDir => drop(parts.pop()),
                _ => {}
            }
        }
        let path = Path::parse(parts.join("/")).map_err(|cause| invalid(&cause))?;
        Ok(Self { bucket: None, path })
    }

    /// The file's name in the local file system, if that is where it lies.
    pub fn local(&self) -> Option<PathBuf> {
        self.bucket.is_none().then(|| PathBuf::from("/").join(self.path.as_ref()))
    }
}

/// Whether `location` is `folder` or lies under it, however each is spelled.
pub fn is_within(location: &str, folder: &str) -> bool {
    match (Location::parse(location), Location::parse(folder)) {
        (Ok(location), Ok(folder)) => {
            location.bucket == folder.bucket && location.path.prefix_matches(&folder.path)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_literal_under_every_spelling() {
        let key = "t/task=pick+up%2Fcup%231/a#b?c d.parquet";
        for scheme in ["s3", "s3a", "s3n"] {
            let spelled = format!("{scheme}://lake/{key}");
            let location = Location::parse(&spelled).unwrap();
            assert_eq!((location.bucket, location.path.as_ref()), (Some("lake"), key));
        }
        for prefix in ["/", "file:/", "file:///", "file://localhost/", "file:////", "/x/../"] {
            let local = Location::parse(&format!("{prefix}{key}")).unwrap().local();
            assert_eq!(local, Some(format!("/{key}").into()), "{prefix}");
        }
    }

    #[test]
    fn other_schemes_are_refused_by_name() {
        let error = Location::parse("hdfs://cluster/t").unwrap_err().to_string();
        assert!(error.contains("hdfs://cluster/t") && error.contains("s3://"), "{error}");
    }

    #[test]
    fn a_folder_holds_only_what_lies_under_it() {
        assert!(is_within("s3a://lake/t/data/x", "s3://lake/t/"));
        assert!(!is_within("s3://lake/t2/x", "s3://lake/t"));
        assert!(!is_within("s3://other/t/x", "s3://lake/t"));
    }
}
