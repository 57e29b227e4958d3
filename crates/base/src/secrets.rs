//! Keeping credentials out of messages.

const SCHEME: &str = "reshard://";
/// A shorter word after the scheme is a host's name, and no piece of a credential.
const MIN_CUT_CREDENTIAL: usize = 32;

/// A URL in the wrong place, such as a model's name, would otherwise come back in an error, perhaps cut short.
pub fn hide_credentials(text: String) -> String {
    let Some((head, tail)) = text.split_once(SCHEME) else { return text };
    let mut hidden = head.to_owned();
    for part in tail.split(SCHEME) {
        hidden.push_str(SCHEME);
        let whole = part.split_once('@').map(|(credential, _)| credential.len());
        // A URL that printed itself has `<role>` there, which is worth keeping.
        let whole = whole.filter(|&end| !part[..end].contains([' ', '\n', '<']));
        let word = part.len() - part.trim_start_matches(is_of_a_credential).len();
        match whole.or((word >= MIN_CUT_CREDENTIAL).then_some(word)) {
            Some(end) => hidden.extend(["CREDENTIAL", &part[end..]]),
            None => hidden.push_str(part),
        }
    }
    hidden
}

fn is_of_a_credential(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '-' | '_')
}

#[cfg(test)]
mod tests {
    use crate::Error;

    #[test]
    fn credentials_are_hidden_wherever_they_stand() {
        let cut = format!("reshard://{}... is too long", "s3cret-_".repeat(5));
        let cases = [
            (
                "no 'reshard://s3cret@a:1' nor reshard:// at me@b",
                "no 'reshard://CREDENTIAL@a:1' nor reshard:// at me@b",
            ),
            ("reshard://<admin>@a:1", "reshard://<admin>@a:1"),
            (&cut, "reshard://CREDENTIAL... is too long"),
        ];
        for (text, hidden) in cases {
            assert_eq!(Error::invalid(text).message, hidden);
            assert_eq!(Error::invalid("why").context(text).message, format!("{hidden}: why"));
        }
    }
}
