//! Locations as they are compared to tell whose a file is.

use super::location::Location;

/// How the names end that S3 gives to access points, each of which leads to some bucket.
const ALIAS_ENDINGS: [&str; 4] = ["-s3alias", "--ol-s3", "--xa-s3", ".mrap"];

/// A file or a folder, equal for all spellings that may lead to it: a store, and then parts that
/// each end with a slash.
///
/// It leaves out Azure's account, since a location may omit that and an endpoint may override it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CanonicalPath(String);

impl CanonicalPath {
    pub fn parse(location: &str) -> Option<Self> {
        Some(Self::of(&Location::parse(location).ok()?.without_links()))
    }

    /// A folder that holds no file.
    pub fn nowhere() -> Self {
        Self("nowhere/".into())
    }

    /// The place of a `location` that is [without links](Location::without_links).
    pub fn of(location: &Location) -> Self {
        let store = location.bucket.as_ref().map(|it| format!("{:?}:{}", it.service, it.name));
        let mut text = store.unwrap_or_default() + "/";
        for part in location.parts() {
            text.extend([part, "/"]);
        }
        Self(text)
    }

    /// This place as it is spelled in the bucket of `other`, if either may be an alias of the other.
    pub fn through_bucket_of(&self, other: &Self) -> Option<Self> {
        let ((ours, key), (theirs, _)) = (self.0.split_once('/')?, other.0.split_once('/')?);
        let is_alias = |store: &str| ALIAS_ENDINGS.iter().any(|end| store.ends_with(end));
        let are_of_one_service = ours.split(':').next() == theirs.split(':').next();
        (are_of_one_service && (is_alias(ours) || is_alias(theirs)))
            .then(|| Self(format!("{theirs}/{key}")))
    }

    /// Whether `other` is this folder or lies under it.
    pub fn holds(&self, other: &Self) -> bool {
        other.0.starts_with(&self.0)
    }

    /// The names on the way from `folder` to this place, if it lies there.
    pub fn below(&self, folder: &Self) -> Option<Vec<&str>> {
        Some(self.0.strip_prefix(&folder.0)?.split_terminator('/').collect())
    }

    /// The names on the way to it, the store's first.
    pub fn parts(&self) -> impl DoubleEndedIterator<Item = &str> + Clone {
        self.0.split_terminator('/')
    }

    /// The folders around it and then itself.
    pub fn folders(&self) -> impl Iterator<Item = Self> {
        self.0.match_indices('/').map(|(at, _)| Self(self.0[..=at].to_owned()))
    }
}
