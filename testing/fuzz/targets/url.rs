//! A URL's text, the credential in it, and a status token.

#![no_main]

use reshard_fuzz::{URL, seed};
use reshard_net::{Endpoint, Url};

libfuzzer_sys::fuzz_target!(init: seed([URL.reveal().into(), URL.with_tls().reveal().into(), URL.status_token().into()]), |data: &[u8]| {
    let text = String::from_utf8_lossy(data);
    _ = Endpoint::new(&URL).unwrap().check_status_token(&text);
    if let Ok(url) = text.parse::<Url>() {
        assert_eq!(url.reveal().parse::<Url>().unwrap().reveal(), url.reveal());
    }
});
