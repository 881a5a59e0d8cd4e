//! What each S3 operation does.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::sync::Arc;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use super::call::{Operation, StoreCall, decode};
use super::error::{Result, S3Error, element, xml};
use super::objects::{EtagCondition, Objects};
use super::{Store, listing};

pub const MAX_XML_BYTES: usize = 16 << 20;
/// With this header, a gateway says that other stores have the upload's other parts, and how long each is.
pub const SOME_PARTS: &str = "x-some-parts";
/// With this one, it gives the length of the whole object.
pub const OBJECT_BYTES: &str = "x-object-bytes";
/// With this one, a store tells how long the objects of a deletion were at most.
pub const LARGEST_BYTES: &str = "x-largest-bytes";

impl Store {
    pub(super) async fn serve(self: Arc<Self>, call: StoreCall, body: Body) -> Result<Response> {
        if call.header(SOME_PARTS).is_some() {
            self.objects.join_upload(call.parameter("uploadId"))?;
        }
        let served = match call.label.operation {
            Operation::Get | Operation::Head => return self.get(call),
            Operation::Put | Operation::UploadPart => {
                let staged = self.receive(&call, body).await?;
                tokio::task::spawn_blocking(move || put(&self.objects, &call, staged))
            }
            _ => {
                let body = axum::body::to_bytes(body, MAX_XML_BYTES).await;
                let body = body.map_err(|_| S3Error::new(400, "IncompleteBody"))?;
                tokio::task::spawn_blocking(move || serve_blocking(&self.objects, &call, &body))
            }
        };
        served.await.map_err(io::Error::from)?
    }
}

fn serve_blocking(objects: &Objects, call: &StoreCall, body: &[u8]) -> Result<Response> {
    let (bucket, no_content) = (&call.bucket, |()| StatusCode::NO_CONTENT.into_response());
    match call.label.operation {
        Operation::List => listing::list(objects, call),
        Operation::Copy => copy(objects, call),
        Operation::Delete => objects.delete(bucket, &call.key).map(drop).map(no_content),
        Operation::DeleteMany => delete_many(objects, bucket, parse(body)?),
        Operation::CreateUpload => {
            objects.target(bucket, &call.key)?;
            let id = element("UploadId", objects.create_upload()?);
            Ok(xml("InitiateMultipartUploadResult", &(bucket_and_key(call) + &id)))
        }
        Operation::CompleteUpload => complete_upload(objects, call, parse(body)?),
        Operation::AbortUpload => {
            let folder = objects.upload_folder(call.parameter("uploadId"))?;
            Ok(fs::remove_dir_all(folder).map(no_content)?)
        }
        Operation::CreateBucket => objects.create_bucket(bucket).map(IntoResponse::into_response),
        Operation::DeleteBucket => objects.delete_bucket(bucket).map(no_content),
        Operation::HeadBucket | Operation::BucketLocation => {
            objects.existing_bucket(bucket).map(|_| xml("LocationConstraint", ""))
        }
        Operation::ListBuckets => {
            let entry = |name| format!("<Bucket>{}</Bucket>", element("Name", name));
            let entries: String = objects.buckets()?.into_iter().map(entry).collect();
            Ok(xml("ListAllMyBucketsResult", &format!("<Buckets>{entries}</Buckets>")))
        }
        _ => Err(S3Error::new(501, "NotImplemented")),
    }
}

pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    quick_xml::de::from_reader(body).map_err(|e| S3Error::new(400, "MalformedXML").because(e))
}

fn bucket_and_key(call: &StoreCall) -> String {
    element("Bucket", &call.bucket) + &element("Key", &call.key)
}

fn publish(objects: &Objects, call: &StoreCall, staged: NamedTempFile) -> Result<String> {
    objects.publish(staged, &objects.target(&call.bucket, &call.key)?, &call.condition())
}

fn put(objects: &Objects, call: &StoreCall, staged: NamedTempFile) -> Result<Response> {
    let etag = if call.label.operation == Operation::UploadPart {
        let number = call.parameter("partNumber").parse::<u16>();
        let number = number.map_err(|error| S3Error::new(400, "InvalidArgument").because(error))?;
        let part = objects.upload_folder(call.parameter("uploadId"))?.join(number.to_string());
        objects.publish(staged, &part, &EtagCondition::default())?
    } else {
        publish(objects, call, staged)?
    };
    Ok([("etag", etag)].into_response())
}

fn copy(objects: &Objects, call: &StoreCall) -> Result<Response> {
    let source = decode(call.header("x-amz-copy-source").unwrap_or_default());
    let (bucket, key) = source.trim_start_matches('/').split_once('/').unwrap_or_default();
    let ((mut file, _), mut staged) = (objects.read(bucket, key)?, objects.stage()?);
    io::copy(&mut file, staged.as_file_mut())?;
    Ok(xml("CopyObjectResult", &element("ETag", publish(objects, call, staged)?)))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Deletion {
    object: Vec<DeletedObject>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeletedObject {
    key: String,
}

impl Deletion {
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.object.iter().map(|object| object.key.as_str())
    }

    /// The answer that says that all have gone.
    pub fn confirmation(&self) -> Response {
        let deleted = |key| format!("<Deleted>{}</Deleted>", element("Key", key));
        xml("DeleteResult", &self.keys().map(deleted).collect::<String>())
    }
}

fn delete_many(objects: &Objects, bucket: &str, deletion: Deletion) -> Result<Response> {
    let sizes = deletion.keys().map(|key| objects.delete(bucket, key));
    let sizes = sizes.collect::<Result<Vec<_>>>()?.into_iter();
    let largest = sizes.map(|size| size.unwrap_or(u64::MAX)).max().unwrap_or(0);
    Ok(([(LARGEST_BYTES, largest.to_string())], deletion.confirmation()).into_response())
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Completion {
    pub part: Vec<UploadedPart>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct UploadedPart {
    pub part_number: u16,
    #[serde(default)]
    pub e_tag: String,
}

fn complete_upload(
    objects: &Objects,
    call: &StoreCall,
    completion: Completion,
) -> Result<Response> {
    if !completion.part.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(S3Error::new(400, "InvalidPartOrder"));
    }
    // Joining large parts can outlast a client's patience. As on S3, its second try gets the first's answer.
    let folder = objects.upload_folder(call.parameter("uploadId"))?;
    let (turn, answer) = (File::open(&folder)?, folder.join("etag"));
    turn.lock()?;
    if !answer.exists() {
        let parts = completion.part.iter().map(|part| folder.join(part.part_number.to_string()));
        let (parts, mut staged) = (parts.collect::<Vec<_>>(), objects.stage()?);
        if !parts.iter().all(|part| part.exists()) {
            return Err(S3Error::new(400, "InvalidPart"));
        }
        let bytes = |name| call.header(name).and_then(|text| text.parse::<u64>().ok());
        staged.as_file().set_len(bytes(OBJECT_BYTES).unwrap_or(0))?;
        for (UploadedPart { part_number, .. }, part) in completion.part.iter().zip(&parts) {
            if let Some(each) = bytes(SOME_PARTS) {
                staged.seek(SeekFrom::Start(each * u64::from(part_number.saturating_sub(1))))?;
            }
            io::copy(&mut File::open(part)?, staged.as_file_mut())?;
        }
        fs::write(&answer, publish(objects, call, staged)?)?;
        parts.iter().try_for_each(fs::remove_file)?;
    }
    let etag = element("ETag", fs::read_to_string(answer)?);
    Ok(xml("CompleteMultipartUploadResult", &(bucket_and_key(call) + &etag)))
}
