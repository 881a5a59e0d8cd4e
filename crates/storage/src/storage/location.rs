//! Iceberg locations. They look like URLs but are not: `%`, `#`, `?` and `+` stand for themselves.

use std::path::{Component, PathBuf};

use object_store::path::Path;

use crate::{Error, Result};

/// The domains of Azure's storage services. Credentials are sent to no other host.
const AZURE_DOMAINS: [&str; 4] =
    ["core.windows.net", "core.usgovcloudapi.net", "core.chinacloudapi.cn", "fabric.microsoft.com"];

/// A kind of object store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Service {
    S3,
    Gcs,
    Azure,
}

impl Service {
    /// The service that a location, or a catalog's prefix for credentials, names by its scheme.
    pub fn of(location: &str) -> Option<Self> {
        match location.split(':').next()? {
            "s3" | "s3a" | "s3n" => Some(Self::S3),
            "gs" | "gcs" => Some(Self::Gcs),
            "abfs" | "abfss" | "wasb" | "wasbs" => Some(Self::Azure),
            _ => None,
        }
    }
}

/// A bucket, or in Azure's words a container.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Bucket {
    pub service: Service,
    pub name: String,
    /// On Azure, the storage account and its domain, if the location names them.
    pub account: Option<(String, &'static str)>,
}

/// Where a location points, whatever its spelling.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Location {
    /// None for the local file system.
    pub bucket: Option<Bucket>,
    /// The start of an S3 key, up to the last slash of its last `//`. A [`Path`] cannot hold that.
    pub stem: Option<String>,
    /// The rest of the key.
    pub path: Path,
}

impl Location {
    pub fn parse(location: &str) -> Result<Self> {
        let parsed = match (location.split_once("://"), Service::of(location)) {
            (Some((_, rest)), Some(service)) => Self::in_store(service, rest),
            (Some(("file", rest)), _) if rest.starts_with("localhost/") => {
                Self::on_disk(&rest["localhost".len()..])
            }
            (Some(("file", rest)), _) => Self::on_disk(rest),
            (Some(_), _) => Err("a location starts with s3://, gs://, abfss:// or file://".into()),
            (None, _) => Self::on_disk(location.strip_prefix("file:").unwrap_or(location)),
        };
        parsed.map_err(|cause| Error::unreadable(location, cause))
    }

    fn in_store(service: Service, rest: &str) -> Result<Self, String> {
        let (authority, key) = rest.split_once('/').unwrap_or((rest, ""));
        let key = key.trim_end_matches('/');
        let stem_end = key.rfind("//").map(|at| at + 1).or(key.starts_with('/').then_some(0));
        let (stem, key) = stem_end.map_or((None, key), |end| (Some(&key[..end]), &key[end + 1..]));
        if stem.is_some() && service != Service::S3 {
            return Err("only on S3 may a key hold //".into());
        }
        for part in stem.iter().flat_map(|stem| stem.split('/')) {
            Path::parse(part).map_err(|cause| cause.to_string())?;
        }
        Ok(Self {
            bucket: Some(Bucket::parse(service, authority)?),
            stem: stem.map(str::to_owned),
            path: Path::parse(key).map_err(|cause| cause.to_string())?,
        })
    }

    fn on_disk(file: &str) -> Result<Self, String> {
        let absolute = std::path::absolute(file).map_err(|cause| cause.to_string())?;
        let mut parts = Vec::new();
        for component in absolute.components() {
            match component {
                Component::Normal(part) => parts.push(part.to_string_lossy()),
                Component::ParentDir => drop(parts.pop()),
                _ => {}
            }
        }
        let path = Path::parse(parts.join("/")).map_err(|cause| cause.to_string())?;
        Ok(Self { bucket: None, stem: None, path })
    }

    /// The file's name in the local file system, if that is where it lies.
    pub fn local(&self) -> Option<PathBuf> {
        self.bucket.is_none().then(|| PathBuf::from("/").join(self.path.as_ref()))
    }

    /// Where it leads once the symbolic links among its parts that exist are followed.
    pub fn without_links(&self) -> Self {
        let real = self.local().and_then(|file| {
            let found = |start: &std::path::Path| {
                Some(start.canonicalize().ok()?.join(file.strip_prefix(start).ok()?))
            };
            file.ancestors().find_map(found)
        });
        let Some(real) = real else { return self.clone() };
        // A target whose name no location can spell lies in no table's folder.
        Self::on_disk(&real.to_string_lossy())
            .unwrap_or_else(|_| Self { path: Path::default(), ..self.clone() })
    }

    /// Whether this is `folder` or lies under it.
    pub fn is_within(&self, folder: &Self) -> bool {
        let mut parts = self.parts();
        self.bucket == folder.bucket && folder.parts().all(|part| parts.next() == Some(part))
    }

    pub fn parts(&self) -> impl Iterator<Item = &str> {
        let stem = self.stem.iter().flat_map(|stem| stem.split('/'));
        stem.chain(self.path.as_ref().split_terminator('/'))
    }
}

impl Bucket {
    /// Names become part of a URL, so one that could change its host or its path is refused.
    fn parse(service: Service, authority: &str) -> Result<Self, String> {
        let (name, account) = match authority.split_once('@') {
            Some((container, host)) if service == Service::Azure => {
                (container, Some(azure_account(host)?))
            }
            _ => (authority, None),
        };
        let is_plain = name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
        if !is_plain {
            return Err(format!("{name:?} is not the name of a bucket"));
        }
        Ok(Self { service, name: name.to_owned(), account })
    }
}

fn azure_account(host: &str) -> Result<(String, &'static str), String> {
    if let [account, "dfs" | "blob", domain] = host.splitn(3, '.').collect::<Vec<_>>()[..]
        && account.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')
        && let Some(domain) = AZURE_DOMAINS.into_iter().find(|known| *known == domain)
    {
        return Ok((account.to_owned(), domain));
    }
    Err(format!("{host:?} is not an Azure storage account, such as NAME.dfs.core.windows.net"))
}

/// Whether `location` is `folder` or lies under it, however each is spelled.
pub fn is_within(location: &str, folder: &str) -> bool {
    match (Location::parse(location), Location::parse(folder)) {
        (Ok(location), Ok(folder)) => location.is_within(&folder),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_literal_under_every_spelling() {
        let key = "t/task=pick+up%2Fcup%231/a#b?c d.parquet";
        let azure = "abfss://lake@robots.dfs.core.windows.net";
        for bucket in ["s3://lake", "s3a://lake", "s3n://lake", "gs://lake", azure] {
            let location = Location::parse(&format!("{bucket}/{key}")).unwrap();
            assert_eq!((&*location.bucket.unwrap().name, location.path.as_ref()), ("lake", key));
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
    fn no_spelling_leads_to_another_host_or_bucket() {
        for location in [
            "s3://other.test:80/a",
            "s3://other.test#/a",
            "s3://me@other.test/a",
            "s3://../other/a",
            "s3://%2e%2e/other/a",
            "s3://lake/../other/a",
            "s3://lake/../other//a",
            "s3:///a",
            "gs://lake?x=/a",
            "abfss://lake@other.test/a",
            "abfss://lake@a.dfs.core.windows.net.other.test/a",
            "abfss://lake@other#.dfs.core.windows.net/a",
        ] {
            assert!(Location::parse(location).is_err(), "{location}");
        }
    }

    #[test]
    fn a_folder_holds_only_what_lies_under_it() {
        assert!(is_within("s3a://lake/t/data/x", "s3://lake/t/"));
        assert!(is_within("s3://lake/t//data/x", "s3://lake/t"));
        assert!(is_within("s3://lake/t", "s3://lake"));
        assert!(!is_within("s3://lake/db/t/x", "s3://lake/db//t"));
        assert!(!is_within("s3://lake/t2/x", "s3://lake/t"));
        assert!(!is_within("s3://other/t/x", "s3://lake/t"));
        assert!(!is_within("gs://lake/t/x", "s3://lake/t"));
        let azure = |account| format!("abfss://lake@{account}.dfs.core.windows.net/t");
        assert!(is_within("wasbs://lake@a.blob.core.windows.net/t/x", &azure("a")));
        assert!(!is_within(&azure("b"), &azure("a")));
    }
}
