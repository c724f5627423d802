//! The value of `--store`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{bail, ensure};

use crate::etcd;

/// Where a store is:
///
/// - `http://HOST:PORT,http://HOST:PORT,...`: the members of an etcd cluster.
/// - `https://HOST:PORT,...?tls=DIR`: the same over TLS. DIR holds `ca.pem`, `cert.pem` and `key.pem`, which are read
///   again for each connection. If etcd checks permissions, the certificate's common name is the user.
/// - A path: the directory of an embedded store. It must begin with `/` or `./` if it could pass for an address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Etcd { endpoints: Vec<String>, tls: Option<PathBuf> },
    Embedded(PathBuf),
}

impl Location {
    /// The path of the client certificate that this process presents to etcd.
    pub fn certificate(&self) -> Option<PathBuf> {
        let Self::Etcd { tls, .. } = self else { return None };
        Some(tls.as_ref()?.join(etcd::CERTIFICATE_FILE))
    }

    /// Tries each member of etcd by itself. Gives its address, or each thing that is wrong and what to do.
    pub async fn try_members(&self) -> Vec<Result<String, String>> {
        let Self::Etcd { endpoints, tls } = self else { return Vec::new() };
        match etcd::Cluster::new(endpoints, tls.as_deref(), None) {
            Ok(cluster) => cluster.try_members().await,
            Err(error) => vec![Err(format!("{error:#}"))],
        }
    }
}

const ETCD_FORMS: &str = "https://HOST:PORT,...?tls=DIR (or http://HOST:PORT,... without TLS)";

/// False for whatever could be a mistyped URL, a host's name, or something that a shell was meant to expand.
fn is_plainly_a_directory(text: &str) -> bool {
    if text == "." || ["/", "./", "../"].iter().any(|start| text.starts_with(start)) {
        return !(text.starts_with("//") && text.contains(':'));
    }
    let first = text.split('/').next().unwrap_or_default().to_lowercase();
    let is_host = matches!(first.as_str(), "localhost" | "http" | "https")
        || first.matches('.').count() > 1
        || first.starts_with("etcd") && !text.contains('/');
    let is_plain = |letter: char| letter.is_alphanumeric() || "-_./".contains(letter);
    text == ".." || !text.is_empty() && !is_host && text.chars().all(is_plain)
}

impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if !text.contains("://") {
            // Taken for a directory, a mistyped endpoint would give each standby a store of its own to lead.
            ensure!(
                is_plainly_a_directory(text),
                "write {ETCD_FORMS} for etcd, or a directory's path from / or ./"
            );
            return Ok(Self::Embedded(text.into()));
        }
        let (list, tls) =
            text.split_once("?tls=").map_or((text, None), |(list, tls)| (list, Some(tls.into())));
        let scheme = if tls.is_some() { "https://" } else { "http://" };
        let endpoints: Vec<String> = list.split(',').map(|endpoint| endpoint.trim().to_owned()).collect();
        if let Some(odd) = endpoints.iter().find(|endpoint| !endpoint.starts_with(scheme)) {
            bail!("cannot use '{odd}': write {ETCD_FORMS}");
        }
        Ok(Self::Etcd { endpoints, tls })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Etcd { endpoints, tls: None } => formatter.write_str(&endpoints.join(",")),
            Self::Etcd { endpoints, tls: Some(tls) } => {
                write!(formatter, "{}?tls={}", endpoints.join(","), tls.display())
            }
            Self::Embedded(path) => path.display().fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_prints_as_it_was_written() {
        for text in [
            "/var/lib/catena",
            "store",
            "data/meta.db",
            "./https:/a:1",
            "http://a:1,http://b:2",
            "https://a:1?tls=/etc/etcd",
        ] {
            let location: Location = text.parse().unwrap();
            assert_eq!(matches!(location, Location::Etcd { .. }), text.starts_with("http"));
            assert_eq!(location.to_string(), text);
        }
    }

    #[test]
    fn a_mistyped_endpoint_is_not_taken_for_a_directory() {
        for text in ["", "10.0.0.1:2379", "http://a:1,b:2", "https://a:1", "http://a:1?tls=x", "etcd://a:1"] {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
        let without_scheme =
            ["https:/a:1", "https//a", "//a:1", "a:1?tls=/etc/etcd", "a:1/", "a,b,c", "10.0.0.1"];
        for text in without_scheme.into_iter().chain([
            "etcd.example.com",
            "etcd-0",
            "localhost",
            "~/store",
            "$STORE",
            " /x",
        ]) {
            assert!(
                text.parse::<Location>().is_err_and(|error| error.to_string().contains("https://")),
                "{text}"
            );
        }
    }
}
