//! Writes requests for ranges, with AWS Signature Version 4.

use std::ops::Range;
use std::sync::Arc;

use chrono::{DateTime, Utc};
use hyper::Uri;
use object_store::aws::AwsCredential;
use object_store::path::Path;
use parking_lot::RwLock;
use ring::{digest, hmac};

use crate::storage::clouds::escaped;
use crate::storage::http::USER_AGENT;

const HASH_OF_NO_BODY: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

/// Signs for one bucket.
pub struct Signer {
    bucket: Uri,
    region: String,
    stamp: RwLock<Option<Arc<Stamp>>>,
}

/// All that the requests of one second have in common.
struct Stamp {
    keys: Arc<AwsCredential>,
    second: i64,
    signing_key: hmac::Key,
    /// The canonical request, from after the path.
    canonical_end: String,
    /// The string to sign, up to that request's hash.
    signed_start: String,
    /// The headers, up to the signature.
    headers: String,
}

impl Signer {
    /// Objects' keys follow the path of `bucket`.
    pub fn new(bucket: Uri, region: String) -> Self {
        Self { bucket, region, stamp: RwLock::default() }
    }

    /// A whole GET request, unless the credentials hold characters that a header would not keep.
    pub fn get(
        &self,
        keys: &Arc<AwsCredential>,
        path: &Path,
        range: &Range<u64>,
    ) -> Option<String> {
        Some(self.stamp(keys, Utc::now())?.get(self.bucket.path(), path, range))
    }

    fn stamp(&self, keys: &Arc<AwsCredential>, now: DateTime<Utc>) -> Option<Arc<Stamp>> {
        if let Some(stamp) = &*self.stamp.read()
            && stamp.second == now.timestamp()
            && Arc::ptr_eq(&stamp.keys, keys)
        {
            return Some(stamp.clone());
        }
        let texts = [&keys.key_id, &self.region].into_iter().chain(&keys.token);
        if !texts.flat_map(|text| text.bytes()).all(|byte| byte.is_ascii_graphic()) {
            return None;
        }
        let host = self.bucket.authority().map_or("", |authority| authority.as_str());
        let stamp = Arc::new(Stamp::new(keys.clone(), host, &self.region, now));
        Some(self.stamp.write().insert(stamp).clone())
    }
}

impl Stamp {
    fn new(keys: Arc<AwsCredential>, host: &str, region: &str, now: DateTime<Utc>) -> Self {
        let time = now.format("%Y%m%dT%H%M%SZ").to_string();
        let scope = [&time[..8], region, "s3", "aws4_request"];
        let key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        let secret = key(format!("AWS4{}", keys.secret_key).as_bytes());
        let signing_key = scope
            .iter()
            .fold(secret, |outer, part| key(hmac::sign(&outer, part.as_bytes()).as_ref()));
        let scope = scope.join("/");

        let mut signed =
            vec![("host", host), ("x-amz-content-sha256", HASH_OF_NO_BODY), ("x-amz-date", &time)];
        signed.extend(keys.token.as_deref().map(|token| ("x-amz-security-token", token)));
        let names = signed.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(";");
        let lines = |end: &str| -> String {
            signed.iter().map(|(name, value)| format!("{name}:{value}{end}")).collect()
        };
        Self {
            canonical_end: format!("\n\n{}\n{names}\n{HASH_OF_NO_BODY}", lines("\n")),
            signed_start: format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n"),
            headers: format!(
                "{}user-agent:{USER_AGENT}\r\nauthorization:AWS4-HMAC-SHA256 \
                 Credential={}/{scope}, SignedHeaders={names}, Signature=",
                lines("\r\n"),
                keys.key_id,
            ),
            second: now.timestamp(),
            signing_key,
            keys,
        }
    }

    fn get(&self, bucket_path: &str, path: &Path, range: &Range<u64>) -> String {
        let mut target = [bucket_path.trim_end_matches('/'), "/"].concat();
        target.extend(escaped(path.as_ref()));
        let canonical = ["GET\n", &target, &self.canonical_end].concat();
        let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
        let signed = [&*self.signed_start, &hash].concat();
        let signature = hex::encode(hmac::sign(&self.signing_key, signed.as_bytes()));
        let range = format!("\r\nrange:bytes={}-{}\r\n\r\n", range.start, range.end - 1);
        ["GET ", &target, " HTTP/1.1\r\n", &self.headers, &signature, &range].concat()
    }
}

#[cfg(test)]
mod tests {
    use chrono::NaiveDateTime;
    use object_store::aws::AwsAuthorizer;
    use object_store::client::{HttpRequest, HttpRequestBody};

    use super::*;

    #[test]
    fn signs_as_object_store_does_when_the_keys_change() {
        let bucket = "https://store.test:9000/under/lake";
        let signer = Signer::new(bucket.parse().unwrap(), "eu-west-3".into());
        for token in [None, Some("to/ken+=".to_owned())] {
            let keys = AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token };
            let mut theirs = HttpRequest::new(HttpRequestBody::empty());
            *theirs.uri_mut() = format!("{bucket}/a%3Db%2Bc%20%252F/%C3%A9~.x").parse().unwrap();
            AwsAuthorizer::new(&keys, "s3", "eu-west-3").authorize(&mut theirs, None);
            let time = theirs.headers()["x-amz-date"].to_str().unwrap();
            let time = NaiveDateTime::parse_from_str(time, "%Y%m%dT%H%M%SZ").unwrap().and_utc();

            let (stamp, path) = (signer.stamp(&keys.into(), time), Path::parse("a=b+c %2F/é~.x"));
            let ours = stamp.unwrap().get(signer.bucket.path(), &path.unwrap(), &(3..9));
            assert!(ours.starts_with(&format!("GET {} HTTP/1.1\r\n", theirs.uri().path())));
            for (name, value) in theirs.headers() {
                let line = format!("\r\n{name}:{}\r\n", value.to_str().unwrap());
                assert!(ours.contains(&line), "{ours} lacks {line}");
            }
        }
    }
}
