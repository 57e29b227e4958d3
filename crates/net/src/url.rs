use std::{env, fmt, str::FromStr, sync::Arc};

use reshard_base::{Context, Error, Result, Scope};

use crate::{
    Access, Role,
    credential::{Credential, random_bytes},
};

const SCHEME: &str = "reshard://";
const FORM: &str = "reshard://CREDENTIAL@HOST:PORT,HOST:PORT";
/// Some editors start a file with this mark, and it stays in the text when a shell or Python reads the file.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// A cluster's addresses and a credential: `reshard://CREDENTIAL@host:port,host:port`.
///
/// `?plain` marks a cluster that was created without TLS, and `?tls` asks for TLS even on loopback.
/// `Debug` and `Display` hide the credential, and parsing errors never quote the text.
#[derive(Clone)]
pub struct Url {
    credential: Arc<Credential>,
    addresses: Vec<String>,
    forces_tls: bool,
}

impl Url {
    /// Creates a cluster, and returns the admin URL that holds its key.
    pub fn create(addresses: Vec<String>, plain: bool) -> Url {
        Url::from_secret(addresses, plain, &random_bytes())
    }

    /// The admin URL that follows from `secret`, for machines that share a secret and no files.
    ///
    /// Whoever can guess the secret owns the cluster, so it should hold 16 random bytes or more.
    pub fn from_secret(addresses: Vec<String>, plain: bool, secret: &[u8]) -> Url {
        let seed = blake3::derive_key("reshard cluster key", secret);
        Url { credential: Arc::new(Credential::found(seed, plain)), addresses, forces_tls: false }
    }

    /// The URL in `$RESHARD_URL`, if that is set.
    ///
    /// An empty value is an error. It is what `$(cat FILE)` gives for a missing file, and whoever set it meant
    /// some cluster other than the default one.
    pub fn from_environment() -> Option<Result<Url>> {
        let text = env::var_os("RESHARD_URL")?;
        let text = text.to_string_lossy();
        if text.trim().is_empty() {
            return Some(Err(Error::invalid(
                "$RESHARD_URL is empty; set it to a cluster's URL, or unset it",
            )));
        }
        Some(text.parse::<Url>().context(|| "$RESHARD_URL"))
    }

    /// A URL with a new credential. Only the URL from [`Url::create`] can issue.
    pub fn issue(&self, role: Role) -> Result<Url> {
        self.issue_for(role, Scope::ALL)
    }

    /// [`Url::issue`] for a scope, which may be only some models.
    pub fn issue_for(&self, role: Role, scope: Scope) -> Result<Url> {
        Ok(Url { credential: Arc::new(self.credential.issue(role, scope)?), ..self.clone() })
    }

    /// The same credential with other addresses.
    pub fn with_addresses(&self, addresses: Vec<String>) -> Url {
        Url { addresses, ..self.clone() }
    }

    /// The same URL with `?tls`. URLs that it issues have it too.
    pub fn with_tls(&self) -> Url {
        Url { forces_tls: true, ..self.clone() }
    }

    /// The whole URL, secret included.
    pub fn reveal(&self) -> String {
        self.spell(&self.credential.token())
    }

    /// Opens nodes' status pages and metrics, and nothing else, until the credential is revoked. The URL's
    /// secret can't be worked out from it.
    pub fn status_token(&self) -> String {
        self.credential.status_token()
    }

    /// The voters to try first.
    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    /// What the credential allows.
    pub fn access(&self) -> Access {
        self.credential.grant.access()
    }

    /// The models that the credential is for.
    pub fn scope(&self) -> &Scope {
        &self.credential.grant.scope
    }

    /// The credential's role.
    pub fn role(&self) -> Role {
        self.credential.grant.terms.role
    }

    /// Names the cluster. It is not secret.
    pub fn cluster_id(&self) -> u64 {
        self.credential.grant.terms.cluster_id()
    }

    /// The id of `admin.url`'s credential, whichever of the cluster's URLs this is.
    pub fn key_credential_id(&self) -> u64 {
        self.credential().grant.terms.key_credential_id()
    }

    /// Names the credential, for revoking it. It is not secret.
    pub fn credential_id(&self) -> u64 {
        self.credential.grant.terms.credential_id()
    }

    /// Whether the cluster was created without TLS.
    pub fn is_plain(&self) -> bool {
        self.credential.grant.terms.plain
    }

    /// Checks that `address` is a `host:port` that a URL can hold.
    pub fn check_address(address: &str) -> Result<()> {
        let in_host = |letter: char| letter.is_ascii_alphanumeric() || "-._:[]%".contains(letter);
        match address.rsplit_once(':') {
            Some((host, port))
                if !host.is_empty() && host.chars().all(in_host) && port.parse::<u16>().is_ok() =>
            {
                Ok(())
            }
            _ => Err(Error::invalid("an address must be HOST:PORT, such as 10.0.0.1:7400")),
        }
    }

    pub(crate) fn credential(&self) -> &Credential {
        &self.credential
    }

    /// Whether the holder insists on TLS for a TCP connection.
    pub(crate) fn wants_tls(&self, loopback: bool) -> bool {
        self.forces_tls || !(loopback || self.is_plain())
    }

    fn spell(&self, credential: &str) -> String {
        let options = match (self.is_plain(), self.forces_tls) {
            (false, false) => "",
            (true, false) => "?plain",
            (false, true) => "?tls",
            (true, true) => "?plain&tls",
        };
        format!("{SCHEME}{credential}@{}{options}", self.addresses.join(","))
    }
}

impl FromStr for Url {
    type Err = Error;

    fn from_str(text: &str) -> Result<Url> {
        let invalid = |problem: &str| Error::invalid(format!("the URL {problem}; its form is {FORM}"));
        let text = text.trim_start_matches(BYTE_ORDER_MARK).trim();
        let rest = text.strip_prefix(SCHEME).ok_or_else(|| invalid("doesn't start with reshard://"))?;
        let (token, rest) =
            rest.split_once('@').ok_or_else(|| invalid("has no credential, or is cut short"))?;
        let credential = Credential::from_token(token).ok_or_else(|| {
            Error::invalid("the URL's credential is damaged or cut short; copy it again from its .url file")
        })?;
        let mut parts = rest.split(['?', '&']);
        let addresses = parts.next().unwrap_or_default().trim_end_matches('/');
        let addresses: Vec<String> = addresses.split(',').map(String::from).collect();
        for (index, address) in addresses.iter().enumerate() {
            Url::check_address(address)
                .map_err(|error| error.context(format!("address {} of the URL", index + 1)))?;
        }
        let mut url = Url { credential: Arc::new(credential), addresses, forces_tls: false };
        for option in parts {
            match option {
                "tls" => url.forces_tls = true,
                "plain" if url.is_plain() => {}
                "plain" => {
                    return Err(Error::invalid(
                        "the URL says ?plain, but its cluster uses TLS; only `reshard init --plain` chooses that",
                    ));
                }
                _ => return Err(invalid("has an option other than ?plain and ?tls")),
            }
        }
        Ok(url)
    }
}

impl fmt::Display for Url {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.spell(&format!("<{}>", self.role())))
    }
}

impl fmt::Debug for Url {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
