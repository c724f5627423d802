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
/// - Anything without `://`: the directory of an embedded store.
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

impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if !text.contains("://") {
            ensure!(!text.is_empty(), "name a directory, or etcd's members as http://HOST:PORT,...");
            // Taken for a directory, a mistyped endpoint would give each standby a store of its own to lead.
            if !text.contains('/') && text.contains(':') {
                bail!("write http://{text} for etcd, or ./{text} for a directory");
            }
            return Ok(Self::Embedded(text.into()));
        }
        let (list, tls) =
            text.split_once("?tls=").map_or((text, None), |(list, tls)| (list, Some(tls.into())));
        let scheme = if tls.is_some() { "https://" } else { "http://" };
        let endpoints: Vec<String> = list.split(',').map(|endpoint| endpoint.trim().to_owned()).collect();
        if let Some(odd) = endpoints.iter().find(|endpoint| !endpoint.starts_with(scheme)) {
            bail!("cannot use '{odd}': write http://HOST:PORT,... or https://HOST:PORT,...?tls=DIR");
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
        for text in ["/var/lib/catena", "store", "http://a:1,http://b:2", "https://a:1?tls=/etc/etcd"] {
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
    }
}
