//! Asking for multipart uploads that haven't ended, which `object_store` has no call for.

use std::time::{Duration, SystemTime};

use http::{Method, StatusCode};
use object_store::{
    client::HttpRequestBody,
    path::Path,
    signer::{SignedUrlOptions, Signer},
};
use reshard_base::{Context, Error, ErrorKind, Result};
use serde::Deserialize;

use crate::{
    Bucket, Object,
    retry::{failure, kind_of},
};

const SIGNATURE_LASTS: Duration = Duration::from_secs(900);
/// An object's time may be rounded down by this much.
const TICK: Duration = Duration::from_secs(1);

/// A list of uploads, or of one upload's parts.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    upload: Vec<Begun>,
    part: Vec<Part>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Begun {
    key: String,
    upload_id: String,
    initiated: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Part {
    last_modified: String,
    size: u64,
}

impl Bucket {
    /// Whether an upload to an object's key has begun since the object was written, and hasn't ended. The answer is also no
    /// if the server doesn't tell this caller.
    pub async fn is_being_replaced(&self, object: &Object) -> Result<bool> {
        let Some(written_at) = object.written_at.filter(|_| !self.settings.is_anonymous) else {
            return Ok(false);
        };
        let path = self.location().join(&object.key).path()?;
        for upload in self.uploads_to(&path).await? {
            if self.began_at(&path, upload).await? >= Some(written_at + TICK) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The id of each unfinished upload to a key that the server tells of, with the size of its first part.
    pub async fn unfinished_uploads(&self, key: &str) -> Result<Vec<(String, Option<u64>)>> {
        let (path, mut found) = (self.location().join(key).path()?, Vec::new());
        for upload in self.uploads_to(&path).await? {
            let size = self.first_part(&path, &upload).await?.map(|it| it.size);
            found.push((upload.upload_id, size));
        }
        Ok(found)
    }

    async fn uploads_to(&self, path: &Path) -> Result<Vec<Begun>> {
        let mut uploads =
            self.page(&Path::default(), [("uploads", ""), ("prefix", path.as_ref())]).await?.upload;
        uploads.retain(|it| it.key == path.as_ref());
        Ok(uploads)
    }

    async fn first_part(&self, path: &Path, upload: &Begun) -> Result<Option<Part>> {
        let page = self.page(path, [("uploadId", &upload.upload_id), ("max-parts", "1")]).await?;
        Ok(page.part.into_iter().next())
    }

    /// Some servers give only the parts a time.
    async fn began_at(&self, path: &Path, upload: Begun) -> Result<Option<SystemTime>> {
        let mut time = upload.initiated.clone();
        if time.is_none() {
            time = self.first_part(path, &upload).await?.map(|it| it.last_modified);
        }
        Ok(time.and_then(|text| humantime::parse_rfc3339_weak(&text).ok()))
    }

    async fn page(&self, path: &Path, query: [(&str, &str); 2]) -> Result<Page> {
        let options = &SignedUrlOptions::default().with_query(query);
        let attempt = || async move {
            let url = self.store.signed_url_opts(Method::GET, path, SIGNATURE_LASTS, options).await;
            let request = http::Request::get(url.map_err(failure)?.as_str()).body(HttpRequestBody::empty());
            let answer = self.settings.transport.send(request.map_err(failure)?).await.map_err(failure)?;
            let status = answer.status();
            if status.is_success() {
                let body = answer.into_body().bytes().await.map_err(failure)?;
                Ok(quick_xml::de::from_reader(&body[..]).unwrap_or_default())
            } else if kind_of(status) == ErrorKind::Unavailable && status != StatusCode::NOT_IMPLEMENTED {
                Err(Error::unavailable(format!("the server answered {status}")))
            } else {
                Ok(Page::default())
            }
        };
        let page = self.settings.retries.run(attempt).await;
        page.context(|| format!("cannot list the unfinished uploads in {}", self.location()))
    }
}
