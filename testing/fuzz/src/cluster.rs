//! A real manager, meta server and storage server inside this process, so that their code counts as coverage.

use std::net::{SocketAddr, TcpListener};
use std::sync::LazyLock;

use catena_client::Client;
use catena_wire::{Authority, Credentials, DAY, Endpoint, Expiry, Role, Scope};

use crate::scratch;

pub struct Cluster {
    /// The manager's, meta's and the storage server's.
    pub addresses: [SocketAddr; 3],
    /// With a client's credentials.
    pub endpoint: Endpoint,
    /// With credentials that may only read volume 0, may use only volume 1, and may use only volume 0.
    pub limited: [Endpoint; 3],
    pub server: Endpoint,
    pub client: Client,
}

pub static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| {
    let authority = Authority::create_cluster(&scratch("credentials")).unwrap();
    let [server, client] = [Role::Server, Role::Client].map(|role| role.file_in(&scratch("credentials")));
    let addresses =
        [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()).map(|it| it.local_addr().unwrap());
    std::fs::create_dir(scratch("drive")).unwrap();
    let [manager, meta, storage] =
        addresses.map(|at| format!("--credentials {} --listen {at}", server.display()));
    let (managers, root) = (vec![addresses[0]], scratch("").display().to_string());
    start(catena_manager::run, format!("{manager} --store {root}/manager --copies 1 --expect-servers 1"));
    start(catena_meta::run, format!("{meta} --store {root}/meta --managers {}", managers[0]));
    let drive = format!("--name only --drive {root}/drive --drive-gib 0.5");
    start(catena_storage::run, format!("{storage} {drive} --managers {}", managers[0]));
    let endpoint = Endpoint::new(Credentials::load(&client).unwrap());
    let limited = [("0", "none"), ("none", "1"), ("none", "0")].map(|(read, write)| {
        let (scope, path) =
            (Scope { read: read.parse().unwrap(), write: write.parse().unwrap() }, scratch(write));
        authority.issue_within(scope, Expiry::after(DAY * 30), &path).unwrap();
        Endpoint::new(Credentials::load(&path).unwrap())
    });
    Cluster {
        addresses,
        endpoint,
        limited,
        server: Endpoint::new(Credentials::load(&server).unwrap()),
        client: Client::connect(catena_client::Config::new(client, managers)).unwrap(),
    }
});

fn start<Config: clap::Args + Send + 'static>(run: fn(Config) -> anyhow::Result<()>, flags: String) {
    let matches = Config::augment_args(clap::Command::new("node").no_binary_name(true))
        .get_matches_from(flags.split(' '));
    let config = Config::from_arg_matches(&matches).unwrap();
    std::thread::spawn(move || run(config).unwrap());
}
