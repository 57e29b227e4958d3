//! The files of one commit of a model on the Hugging Face Hub.

use std::{collections::BTreeMap, fmt, fs, io, ops::Range, path::PathBuf, str::FromStr, time::Duration};

use bytes::Bytes;
use futures::TryStreamExt;
use http::{HeaderValue, StatusCode, header};
use object_store::client::{HttpRequestBody, HttpResponse};
use parking_lot::Mutex;
use reqwest::Url;
use reshard_base::{Context, Error, ErrorKind, Result};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    Object, Payload, Variables,
    retry::{Retries, failure, kind_of},
    transport::Transport,
};

const DEFAULT_ENDPOINT: &str = "https://huggingface.co";
const MAX_REDIRECTS: usize = 10;
/// These stop a server that never ends its answer. A page lists 1,000 files, and a folder may have 10,000.
const MAX_PAGE_BYTES: u64 = 64 << 20;
const MAX_PAGES: usize = 1000;
/// The Hub counts requests in windows of five minutes.
const LONGEST_WINDOW: Duration = Duration::from_secs(300);

/// `hf://org/repo[@revision][/path]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HubLocation {
    repository: String,
    revision: Option<String>,
    /// A file or a folder in the repository. It may be empty.
    pub path: String,
}

impl HubLocation {
    /// The whole repository, at the same revision.
    pub fn root(&self) -> Self {
        Self { path: String::new(), ..self.clone() }
    }
}

impl FromStr for HubLocation {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let wrong = || Error::invalid("a model on the Hub is written hf://ORG/REPO[@REVISION][/FOLDER]");
        let parts =
            Vec::from_iter(text.strip_prefix("hf://").ok_or_else(wrong)?.trim_end_matches('/').split('/'));
        let [owner, name, path @ ..] = &parts[..] else { return Err(wrong()) };
        let (name, revision, path) = match (name.split_once('@'), path) {
            (Some((name, "refs")), [kind, id, path @ ..]) => (name, Some(format!("refs/{kind}/{id}")), path),
            (Some((name, revision)), _) => {
                (name, Some(revision.replace("%2F", "/").replace("%2f", "/")), path)
            }
            (None, _) => (*name, None, path),
        };
        let is_name =
            |name: &str| name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        let all = [&[*owner, name], revision.as_deref().as_slice(), path].concat();
        if !is_name(owner) || !is_name(name) || all.iter().any(|part| ["", ".", ".."].contains(part)) {
            return Err(wrong());
        }
        Ok(Self { repository: format!("{owner}/{name}"), revision, path: path.join("/") })
    }
}

impl fmt::Display for HubLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "hf://{}", self.repository)?;
        if let Some(revision) = &self.revision {
            write!(formatter, "@{}", revision.replace('/', "%2F"))?;
        }
        if self.path.is_empty() { Ok(()) } else { write!(formatter, "/{}", self.path) }
    }
}

/// A client for one commit. Keys are paths in the repository.
pub struct Hub {
    root: HubLocation,
    commit: String,
    endpoint: Url,
    authorization: Option<HeaderValue>,
    transport: Transport,
    retries: Retries,
    /// Where the Hub last sent a request for each file. It limits how often it may be asked, and its storage doesn't.
    homes: Mutex<BTreeMap<String, Url>>,
}

impl Hub {
    /// Asks which commit the location's revision is now. It obeys `HF_ENDPOINT`, `HF_TOKEN` and the token's file.
    pub async fn open(location: &HubLocation, variables: &Variables) -> Result<Self> {
        #[derive(Deserialize)]
        struct Revision {
            sha: String,
        }
        let endpoint = variables.url("HF_ENDPOINT")?;
        let endpoint = endpoint.unwrap_or_else(|| DEFAULT_ENDPOINT.parse().expect("it is a URL"));
        let token = find_token(variables)?;
        let authorization = (token.as_ref().map(|token| format!("Bearer {token}").try_into()).transpose())
            .map_err(|_| Error::invalid("the token for the Hub has a line break or a control character"))?;
        let mut hub = Self {
            root: location.root(),
            commit: String::new(),
            endpoint,
            authorization,
            transport: Transport::new(None)?,
            retries: Retries::new(None, token.as_deref()),
            homes: Mutex::default(),
        };
        let url = hub.url("api/models", ["revision", location.revision.as_deref().unwrap_or("main")], "");
        let (Revision { sha }, _) = hub.page(&url).await.context(|| format!("cannot find {}", hub.root))?;
        if sha.is_empty() || !sha.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Err(Error::invalid(format!("the Hub names no commit for {}", hub.root)));
        }
        hub.commit = sha;
        Ok(hub)
    }

    /// The commit that all files come from.
    pub fn commit(&self) -> &str {
        &self.commit
    }

    /// Whether TLS keeps its answers from damage on the way.
    pub fn has_tls(&self) -> bool {
        self.endpoint.scheme() == "https"
    }

    /// The files directly in `folder`, and the keys of the folders directly in it.
    pub async fn children(&self, folder: &str) -> Result<(Vec<Object>, Vec<String>)> {
        #[derive(Deserialize)]
        #[serde(tag = "type", rename_all = "lowercase")]
        enum Entry {
            File { path: String, size: u64 },
            Directory { path: String },
        }
        let (mut files, mut folders) = (Vec::new(), Vec::new());
        let mut url = self.url("api/models", ["tree", &self.commit], folder);
        for _ in 0..MAX_PAGES {
            let page = self.page::<Vec<Entry>>(&url).await;
            let (entries, next) = page.context(|| format!("cannot list {}/{folder}", self.root))?;
            for entry in entries {
                match entry {
                    Entry::File { path, size } => {
                        files.push(Object { key: path, size, tag: None, written_at: None })
                    }
                    Entry::Directory { path } => folders.push(path),
                }
            }
            let Some(next) = next else { return Ok((files, folders)) };
            // A mirror's links may name the Hub that it copies.
            url.set_query(next.query());
        }
        Err(Error::invalid(format!("the list of {}/{folder} has no end", self.root)))
    }

    /// These bytes of a file, in one request.
    pub async fn read_once(&self, file: &Object, range: Range<u64>) -> Result<Payload> {
        if range.is_empty() {
            return Ok(Payload::new());
        }
        let attempt = || async {
            let home = self.homes.lock().get(&file.key).cloned();
            if let Some(home) = home {
                match self.read_at(home, file, &range).await {
                    // The signature in that address has run out.
                    Err(error) if !error.is_transient() => {}
                    read => return read.inspect_err(|_| drop(self.homes.lock().remove(&file.key))),
                }
            }
            self.read_at(self.url("", ["resolve", &self.commit], &file.key), file, &range).await
        };
        self.retries.run(attempt).await.context(|| format!("cannot read {}/{}", self.root, file.key))
    }

    async fn read_at(&self, url: Url, file: &Object, range: &Range<u64>) -> Result<Payload> {
        let (span, length) = (format!("{}-{}", range.start, range.end - 1), range.end - range.start);
        let (home, response) = self.get(url, Some(&span)).await?;
        let is_as_asked = match response.status() {
            StatusCode::OK => length == file.size,
            _ => header_of(&response, "content-range") == Some(&format!("bytes {span}/{}", file.size)),
        };
        if !is_as_asked {
            return Err(Error::invalid(format!("the server doesn't give bytes {span} of {}", file.size)));
        }
        self.homes.lock().insert(file.key.clone(), home);
        let bytes = read_body(response, length).await?;
        if (bytes.content_length() as u64) < length {
            return Err(Error::unavailable("the answer was cut short"));
        }
        Ok(bytes)
    }

    /// An answer of the API, and the link to its next page.
    async fn page<T: DeserializeOwned>(&self, url: &Url) -> Result<(T, Option<Url>)> {
        let attempt = || async {
            let (url, response) = self.get(url.clone(), None).await?;
            let mut links = header_of(&response, "link").unwrap_or_default().split('<');
            let next = links.find(|link| link.contains("rel=\"next\""));
            let next = next.and_then(|link| url.join(link.split_once('>')?.0).ok());
            let page = serde_json::from_slice(&Bytes::from(read_body(response, MAX_PAGE_BYTES).await?));
            Ok((page.map_err(|error| Error::invalid(format!("the answer is not a Hub's: {error}")))?, next))
        };
        self.retries.run(attempt).await
    }

    /// Follows redirects, and gives the last address with its answer. Only the endpoint's own origin gets the token.
    async fn get(&self, mut url: Url, span: Option<&str>) -> Result<(Url, HttpResponse)> {
        for _ in 0..MAX_REDIRECTS {
            let mut request = http::Request::get(url.as_str()).header(header::ACCEPT_ENCODING, "identity");
            if let Some(span) = span {
                request = request.header(header::RANGE, format!("bytes={span}"));
            }
            if let Some(token) =
                self.authorization.as_ref().filter(|_| url.origin() == self.endpoint.origin())
            {
                request = request.header(header::AUTHORIZATION, token);
            }
            let request = request.body(HttpRequestBody::empty()).map_err(failure)?;
            let response = self.transport.send(request).await.map_err(failure)?;
            if response.status().is_success() {
                return Ok((url, response));
            }
            if let Some(wait) = rate_limit_ends_in(&response) {
                tracing::warn!("waiting {} s for the Hub's rate limit", wait.as_secs());
                tokio::time::sleep(wait).await;
            }
            let next = header_of(&response, "location").filter(|_| response.status().is_redirection());
            let next = next.and_then(|next| url.join(next).ok()).ok_or_else(|| self.refusal(&response))?;
            if !["https", url.scheme()].contains(&next.scheme()) {
                return Err(Error::denied("the server redirects to an address without HTTPS"));
            }
            url = next;
        }
        Err(Error::invalid("the server redirects without end"))
    }

    fn refusal(&self, response: &HttpResponse) -> Error {
        let (status, kind) = (response.status(), kind_of(response.status()));
        let reason =
            header_of(response, "x-error-message").map(|text| format!(", {text:?}")).unwrap_or_default();
        let advice = match (kind, &self.authorization) {
            (ErrorKind::Denied, None) => "; check the name, and set HF_TOKEN for a private or gated model",
            (ErrorKind::Denied, Some(_)) => "; check that your token may read this model",
            _ => "",
        };
        Error::new(kind, format!("the server answered {status}{reason}{advice}"))
    }

    /// The endpoint, `start`, the repository, a verb with its revision, and `path`.
    fn url(&self, start: &str, middle: [&str; 2], path: &str) -> Url {
        let mut url = self.endpoint.clone();
        let parts =
            start.split('/').chain(self.root.repository.split('/')).chain(middle).chain(path.split('/'));
        (url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty())
            .extend(parts.filter(|part| !part.is_empty()));
        url
    }
}

fn header_of<'a>(response: &'a HttpResponse, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

/// The Hub says it in `RateLimit`, and other servers in `Retry-After`.
fn rate_limit_ends_in(response: &HttpResponse) -> Option<Duration> {
    let window = header_of(response, "ratelimit").unwrap_or_default();
    let window = window.split([';', ',']).find_map(|field| field.trim().strip_prefix("t="));
    let seconds = window.or(header_of(response, "retry-after"))?.parse().ok()?;
    (response.status() == StatusCode::TOO_MANY_REQUESTS)
        .then(|| LONGEST_WINDOW.min(Duration::from_secs(seconds)))
}

async fn read_body(response: HttpResponse, limit: u64) -> Result<Payload> {
    let (mut body, mut pieces, mut length) = (response.into_body().bytes_stream(), Vec::new(), 0);
    while let Some(piece) = body.try_next().await.map_err(failure)? {
        length += piece.len() as u64;
        if length > limit {
            return Err(Error::invalid(format!("the answer is longer than {limit} bytes")));
        }
        pieces.push(piece);
    }
    Ok(pieces.into_iter().collect())
}

/// Looks where `hf auth login` puts it.
fn find_token(variables: &Variables) -> Result<Option<String>> {
    if let Some(token) = variables.get("HF_TOKEN").or(variables.get("HUGGING_FACE_HUB_TOKEN")) {
        return Ok(Some(token.to_owned()));
    }
    let below = |name, rest| variables.get(name).map(|folder| PathBuf::from(folder).join(rest));
    let path = (variables.get("HF_TOKEN_PATH").map(PathBuf::from))
        .or(below("HF_HOME", "token"))
        .or(below("XDG_CACHE_HOME", "huggingface/token"))
        .or(below("HOME", ".cache/huggingface/token"));
    let Some(path) = path else { return Ok(None) };
    match fs::read_to_string(&path) {
        Ok(text) => Ok(Some(text.trim().to_owned()).filter(|token| !token.is_empty())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::invalid(format!("cannot read the Hub's token in {path:?}: {error}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_names_a_repository_a_revision_and_a_path() {
        for (text, revision, path) in [
            ("hf://o/r/", None, ""),
            ("hf://o/r/a/b@c", None, "a/b@c"),
            ("hf://o/r@v1.0/a", Some("v1.0"), "a"),
            ("hf://o/r@runs%2F7/a", Some("runs/7"), "a"),
            ("hf://o/r@refs/pr/3/a", Some("refs/pr/3"), "a"),
        ] {
            let location: HubLocation = text.parse().unwrap();
            assert_eq!(
                (&*location.repository, location.revision.as_deref(), &*location.path),
                ("o/r", revision, path)
            );
            assert_eq!(location.to_string().parse(), Ok(location));
        }
        for text in
            ["hf://gpt2", "hf://o/r@", "hf://o/../x", "hf://o/r//a", "hf://me:hush@o/r", "hf://o/r@.."]
        {
            assert!(!text.parse::<HubLocation>().unwrap_err().message.contains("hush"), "{text}");
        }
    }
}
