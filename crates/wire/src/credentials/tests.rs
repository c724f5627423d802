use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use super::*;

#[test]
fn each_role_gets_a_private_file_and_an_authority_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Authority::create_cluster(directory.path()).unwrap().cluster();
    assert!(matches!(Authority::create_cluster(directory.path()), Err(CredentialsError::Exists(_))));
    assert_eq!(Authority::open(directory.path()).unwrap().cluster(), cluster);
    for role in Role::ALL {
        let claims = Credentials::load(&role.file_in(directory.path())).unwrap().claims();
        assert_eq!((claims.role, claims.cluster), (role, cluster));
        assert!(claims.expiry.left() > DAY * 364 && claims.expiry.left() <= DAY * 365);
    }
    for file in fs::read_dir(directory.path()).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn expired_and_damaged_files_say_so() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let pem = Authority::ephemeral().credentials(
        Role::Client,
        Scope::UNLIMITED,
        Expiry(rcgen::date_time_ymd(2001, 1, 1)),
    );
    fs::write(file.path(), &pem).unwrap();
    let message = Credentials::load(file.path()).unwrap_err().to_string();
    assert!(message.contains("expired at 2001-01-01T00:00:00Z") && message.contains(RENEW), "{message}");
    fs::write(file.path(), &pem[..pem.len() / 2]).unwrap();
    assert!(matches!(Credentials::load(file.path()), Err(CredentialsError::Invalid { .. })));
}

#[test]
fn a_limit_that_this_build_does_not_know_is_not_ignored() {
    let authority = Authority::ephemeral();
    let mut params =
        authority::describe(&Role::Client.name_in(authority.cluster()), false, Expiry::after(DAY));
    assert!(Keys::parse(authority.file_for(params.clone()).as_bytes()).is_ok());
    params.subject_alt_names.push(rcgen::SanType::URI("catena:weekdays-only".try_into().unwrap()));
    assert!(Keys::parse(authority.file_for(params).as_bytes()).is_err());
}

#[test]
fn only_valid_credentials_for_the_same_role_and_cluster_replace_those_in_use() {
    let (authority, path) = (Authority::ephemeral(), Path::new("client.pem"));
    let pem = |authority: &Authority, role, lifetime| {
        authority.credentials(role, Scope::UNLIMITED, Expiry::after(lifetime))
    };
    let read_only = Scope { read: Volumes::All, write: Volumes::NONE };
    let credentials = Credentials::from(Keys::parse(pem(&authority, Role::Client, DAY).as_bytes()).unwrap());
    let good = pem(&authority, Role::Client, DAY * 90);
    for wrong in [
        &good[..good.len() - 40],
        &authority.credentials(Role::Client, read_only, Expiry::after(DAY * 90)),
        &pem(&authority, Role::Admin, DAY * 90),
        &pem(&Authority::ephemeral(), Role::Client, DAY * 90),
        &pem(&authority, Role::Client, Duration::ZERO),
    ] {
        assert!(renewal::replace_keys(path, wrong.as_bytes(), &credentials.0).is_err());
        assert!(credentials.claims().expiry.is_near() && !credentials.claims().expiry.has_passed());
    }
    renewal::replace_keys(path, good.as_bytes(), &credentials.0).unwrap();
    assert!(!credentials.claims().expiry.is_near());
}

#[test]
fn a_signature_counts_only_for_its_statement_and_from_any_server_of_the_cluster() {
    let issue = |authority: &Authority, role, lifetime| {
        let pem = authority.credentials(role, Scope::UNLIMITED, Expiry::after(lifetime));
        Credentials::from(Keys::parse(pem.as_bytes()).unwrap())
    };
    let authority = Authority::ephemeral();
    let checker = issue(&authority, Role::Server, DAY);
    let is_accepted = |signer: Credentials, statement: &[u8]| {
        checker.is_signed_by_a_server(b"true", &signer.sign(statement).unwrap())
    };
    assert!(is_accepted(issue(&authority, Role::Server, DAY), b"true"));
    assert!(is_accepted(issue(&authority, Role::Server, Duration::ZERO), b"true"));
    assert!(!is_accepted(issue(&authority, Role::Server, DAY), b"false"));
    assert!(!is_accepted(issue(&authority, Role::Client, DAY), b"true"));
    assert!(!is_accepted(issue(&Authority::ephemeral(), Role::Server, DAY), b"true"));
    assert!(!checker.is_signed_by_a_server(b"true", &Signature::default()));
}
