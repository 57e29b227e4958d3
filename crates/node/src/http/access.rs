//! Who may see the page and the metrics.

use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::{HeaderMap, StatusCode, header::AUTHORIZATION};
use reshard_net::Endpoint;

const IN_THE_CLEAR: &str = "this needs HTTPS from another host: give the node --http-cert and --http-key, or \
                            use a tunnel to its loopback address";
const NO_TOKEN: &str = "give a status token as the password, or as a bearer token; `reshard credential token` \
                        prints one";

/// A connection that isn't private gets no challenge, so a browser never offers to send a token over it.
pub(super) fn check(
    endpoint: &Endpoint,
    headers: &HeaderMap,
    private: bool,
) -> Result<(), (StatusCode, String)> {
    if !private {
        return Err((StatusCode::FORBIDDEN, IN_THE_CLEAR.into()));
    }
    let token = token(headers).ok_or((StatusCode::UNAUTHORIZED, NO_TOKEN.into()))?;
    let scope =
        endpoint.check_status_token(&token).map_err(|error| (StatusCode::UNAUTHORIZED, error.message))?;
    // The page and the metrics show all that the node's own credential sees.
    match scope.contains(endpoint.url().scope()) {
        true => Ok(()),
        false => Err((StatusCode::FORBIDDEN, scope.refuse("all that this node shows").message)),
    }
}

fn token(headers: &HeaderMap) -> Option<String> {
    let (scheme, value) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(value.to_owned()),
        "basic" => {
            let pair = String::from_utf8(BASE64_STANDARD.decode(value.trim()).ok()?).ok()?;
            Some(pair.split_once(':')?.1.to_owned())
        }
        _ => None,
    }
}
