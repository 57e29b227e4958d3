//! Telling a page of S3's listing from whatever else a gateway may answer with.
//!
//! `object_store` takes any XML for a listing that is empty, and any page without a token for the last.

use std::io;

use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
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
    Ok(HttpResponse::from_parts(head, body.into()))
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
