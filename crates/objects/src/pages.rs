//! Telling a page of S3's listing from whatever else a gateway may answer with.
//!
//! `object_store` takes any XML for a listing that is empty, and any page without a token for the last.

use std::io;

use http_body_util::BodyExt;
use object_store::{
    client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse},
    path::Path,
};
use quick_xml::{DeError, Reader, events::Event};
use serde::Deserialize;

/// The variant's name is that of the document's root.
#[derive(Deserialize)]
enum Page {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult { is_truncated: bool, next_continuation_token: Option<String> },
}

pub fn is_asked_for(request: &HttpRequest) -> bool {
    request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"))
}

/// Passes on a refusal, or a page that says that it is the last or where the next begins.
pub async fn check(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.collect().await?.to_bytes();
    if head.status.is_success() && !is_a_page(&body) {
        let message = format!("the server answered {}, but not with a whole listing", head.status);
        return Err(HttpError::new(HttpErrorKind::Decode, io::Error::other(message)));
    }
    let body = match head.status.is_success() {
        true => without_odd_keys(&body).map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?.into(),
        false => body,
    };
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// S3 allows keys such as `a//b`, which reshard never names, and for which `object_store` would refuse the whole page.
fn without_odd_keys(page: &[u8]) -> Result<Vec<u8>, DeError> {
    #[derive(Deserialize)]
    struct Entry {
        #[serde(rename = "Key", alias = "Prefix")]
        key: String,
    }
    let (mut reader, mut kept) = (Reader::from_reader(page), Vec::new());
    loop {
        let start = reader.buffer_position() as usize;
        let is_entry = match reader.read_event()? {
            Event::Eof => return Ok(kept),
            Event::Start(tag) if ["Contents", "CommonPrefixes"].contains(&tag.name().as_ref()) => {
                reader.read_to_end(tag.name()).map(|_| true)?
            }
            _ => false,
        };
        let text = &page[start..reader.buffer_position() as usize];
        if !is_entry || Path::parse(quick_xml::de::from_reader::<_, Entry>(text)?.key).is_ok() {
            kept.extend_from_slice(text);
        }
    }
}

fn is_a_page(body: &[u8]) -> bool {
    quick_xml::de::from_reader(body).is_ok_and(
        |Page::ListBucketResult { is_truncated, next_continuation_token }| {
            !is_truncated || next_continuation_token.is_some_and(|token| !token.is_empty())
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_reshard_never_names_are_left_out() {
        let page = |keys: &[&str]| {
            let entries = String::from_iter(keys.iter().map(|key| {
                format!("<Contents><Key>{key}</Key></Contents><CommonPrefixes><Prefix>{key}/</Prefix></CommonPrefixes>")
            }));
            format!(
                "<?xml version=\"1.0\"?>\n<ListBucketResult><Prefix>a/</Prefix>{entries}</ListBucketResult>"
            )
        };
        let kept =
            without_odd_keys(page(&["a//b", "a/b &amp; c", "a/../b", "a/Icon&#13;", "a/z"]).as_bytes());
        assert_eq!(String::from_utf8(kept.unwrap()).unwrap(), page(&["a/b &amp; c", "a/z"]));
    }

    #[test]
    fn a_page_is_a_listing_that_ends_or_says_where_it_goes_on() {
        let listing = |inner| {
            format!("<?xml version=\"1.0\"?><ListBucketResult xmlns=\"s3\">{inner}</ListBucketResult>")
        };
        for (body, is_one) in [
            (listing("<Contents/><IsTruncated>false</IsTruncated><Contents/>"), true),
            (
                listing("<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>"),
                true,
            ),
            (listing("<IsTruncated>true</IsTruncated>"), false),
            (listing(""), false),
            ("<ListBucketResult><IsTruncated>false</IsTruncated>".into(), false),
            ("<Error><IsTruncated>false</IsTruncated></Error>".into(), false),
            ("<html><body>Back soon</body></html>".into(), false),
            (String::new(), false),
        ] {
            assert_eq!(is_a_page(body.as_bytes()), is_one, "{body}");
        }
    }
}
