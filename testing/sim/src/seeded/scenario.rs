//! The choices that a seed fixes before its run. Each seed leaves out some kinds of fault and operation, so
//! that the remaining kinds are frequent enough to coincide.

use std::time::Duration;

use catena_chain::Limits;
use catena_manager::planner::Settings;
use catena_types::FormatLevel;

use super::aftermaths::Aftermath;
use super::dice::Dice;
use super::faults::Fault;
use super::history::MAX_CHUNKS;
use super::outages::Outage;
use super::partial::{self, Lasting, Partial};
use super::rollbacks::OlderCopies;

#[derive(Clone, Debug)]
/// The cluster's size and settings, the workload, and the mix of faults for one seed.
pub struct Scenario {
    pub settings: Settings,
    pub limits: Limits,
    pub format_level: FormatLevel,
    pub servers: usize,
    /// The last server starts only once the cluster has formed.
    pub has_latecomer: bool,
    pub drives_per_server: usize,

    pub clients: usize,
    /// So many of the first clients are threads of one mount, and share their fetches.
    pub sharers: usize,
    /// One more client owns a file of its own, and races its new chunks over all the chains.
    pub has_owner: bool,
    pub files: usize,
    pub chunks_per_file: usize,
    pub read_percent: usize,
    pub delete_percent: usize,
    pub fence_percent: usize,
    pub think_time: Duration,
    pub client_timeout: Duration,

    pub network_lag: Duration,
    pub disk_lag: Duration,
    pub loss_percent: usize,
    pub duplicate_percent: usize,
    /// In a thousand messages, how many are held back for up to several leases.
    pub stragglers: usize,
    /// One bit for each kind of message between replicas that often lags far behind the others.
    pub slow_kinds: u64,

    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    pub storm: Duration,
    /// How likely a change to a chain is to be followed at once by another fault.
    pub ambush_percent: usize,
    /// Drives are destroyed even when that may leave a chain with no copy.
    pub is_reckless: bool,
    /// One node fails in a healthy cluster, and so no operation may stall for long.
    pub has_one_fault: bool,
    /// That one failure is a partial one, and lasts.
    pub lasting: Option<Lasting>,
    pub outage: Option<Outage>,
    pub aftermath: Option<Aftermath>,
    /// The operator forgets a server that never returns, and does not only trust the others.
    pub forgets: bool,
}

impl Scenario {
    pub fn draw(dice: &mut Dice) -> Self {
        let scenario = Self::draw_storm(dice);
        let is_default = (scenario.settings.copies, scenario.settings.min_copies) == (3, 2);
        if is_default && dice.percent(15) {
            scenario.with_one_fault(dice)
        } else if is_default && dice.percent(12) {
            scenario.with_lasting_fault(dice)
        } else if scenario.faults.contains(&Fault::OldCopy) && dice.percent(25) {
            scenario.with_recent_copy()
        } else {
            scenario
        }
    }

    /// The outage is the only fault that destroys anything.
    pub fn draw_outage(dice: &mut Dice) -> Self {
        use {Fault::*, Outage::*};
        let mut storm = Self::draw_storm(dice);
        storm.faults.retain(|fault| !matches!(fault, Wipe | OldCopy | Retire | Drain));
        let lose_writes = |servers| LostWrites { servers };
        let outage =
            dice.pick(&[lose_writes(2), lose_writes(2), lose_writes(3), LostServer, LastMemberDestroyed]);
        let servers = dice.within(3..=4) + usize::from(outage == LostServer);
        Self {
            settings: Settings { copies: 3, min_copies: 2, expect_servers: Some(servers), ..storm.settings },
            servers,
            has_latecomer: false,
            has_owner: false,
            is_reckless: false,
            storm: Duration::from_secs(20),
            outage: Some(outage),
            forgets: dice.percent(50),
            ..storm
        }
    }

    pub fn draw_aftermath(dice: &mut Dice) -> Self {
        let (outage, aftermath) = dice.pick(&[
            (Outage::PowerCut, Aftermath::FullDrives),
            (Outage::PowerCut, Aftermath::HungDrive),
            (Outage::LostWrites { servers: 2 }, Aftermath::FullDrives),
            (Outage::LastMemberDestroyed, Aftermath::Abandon),
            (Outage::AllDestroyed, Aftermath::Abandon),
        ]);
        let mut scenario = Self::draw_outage(dice);
        if aftermath == Aftermath::FullDrives {
            // Their end would make room.
            scenario.faults.retain(|&fault| fault != Fault::FullDrive);
        }
        Self { outage: Some(outage), aftermath: Some(aftermath), ..scenario }
    }

    /// There are enough servers to rebuild a chain on two spares.
    pub fn draw_corruption(dice: &mut Dice) -> Self {
        let mut scenario = Self::draw_outage(dice);
        scenario.settings.expect_servers = Some(5);
        Self { servers: 5, outage: Some(Outage::CorruptBlock), ..scenario }
    }

    pub fn draw_rollback(dice: &mut Dice, has_settled_files: bool) -> Self {
        let copies = OlderCopies {
            is_snapshot: dice.percent(50),
            do_others_return: dice.percent(50),
            reorders_writes: has_settled_files && dice.percent(30),
        };
        Self {
            outage: Some(Outage::OlderCopies(copies)),
            format_level: FormatLevel::NEWEST,
            ..Self::draw_outage(dice)
        }
    }

    /// Every other drive survives, and is waited for.
    fn with_recent_copy(mut self) -> Self {
        use Fault::*;
        self.faults.retain(|fault| !matches!(fault, Wipe | OldCopy | Retire));
        self.faults.extend([RecentCopy; 3]);
        self.settings.rebuild_after = Settings::default().rebuild_after;
        Self { is_reckless: false, ..self }
    }

    fn with_one_fault(self, dice: &mut Dice) -> Self {
        use Fault::*;
        let ms = Duration::from_millis;
        Self {
            limits: Limits::default(),
            think_time: ms(20),
            client_timeout: ms(100),
            network_lag: ms(1),
            disk_lag: ms(2),
            loss_percent: 0,
            stragglers: 0,
            slow_kinds: 0,
            faults: vec![dice.pick(&[
                Crash,
                ManagerCrash,
                Pause,
                Machine,
                Isolate,
                Estrange,
                StrandLeader,
                StrandBoth,
                Sever,
                FailedDrive,
                Wipe,
            ])],
            ambush_percent: 0,
            has_one_fault: true,
            ..self
        }
    }

    fn with_lasting_fault(self, dice: &mut Dice) -> Self {
        let fault = dice.pick(Partial::ALL);
        // A wipe beside a dead server is refused, as it could destroy a last copy.
        let beside_dead_server = fault != Partial::HungReplacement && dice.percent(50);
        let rebuild_after = Settings::default().rebuild_after;
        // A partition is found when a write first crosses it. Reorders and the owner's scattered writes could
        // make that late.
        let (reorder_after, has_owner) = (rebuild_after, self.has_owner && fault != Partial::CutPath);
        Self {
            settings: Settings {
                expect_servers: Some(5),
                rebuild_after,
                reorder_after,
                ..self.settings.clone()
            },
            servers: 5,
            has_owner,
            has_latecomer: false,
            think_time: Duration::from_millis(100),
            storm: partial::STORM,
            lasting: Some(Lasting { fault, beside_dead_server }),
            ..self.with_one_fault(dice)
        }
    }

    fn draw_storm(dice: &mut Dice) -> Self {
        let (copies, min_copies) =
            dice.pick(&[(3, 2), (3, 2), (3, 2), (3, 2), (3, 2), (3, 1), (2, 2), (2, 1)]);
        let spares = dice.below(3);
        let has_latecomer = spares > 0 && dice.percent(20);
        let servers = usize::from(copies) + spares;
        let is_reckless = dice.percent(10);
        let has_owner = !is_reckless && dice.percent(15);
        let mut faults: Vec<_> = Fault::ALL.iter().copied().filter(|_| dice.percent(45)).collect();
        faults.push(dice.pick(&[Fault::Crash, Fault::Split, Fault::Pause]));
        let ms = Duration::from_millis;
        Self {
            settings: Settings {
                copies,
                min_copies,
                expect_servers: Some(servers - usize::from(has_latecomer)),
                rebuild_after: ms(dice.pick(&[0, 1000, 4000])),
                reorder_after: ms(dice.pick(&[0, 3000, 10_000])),
                chains_per_target: if has_latecomer || has_owner { 4 } else { dice.within(1..=2) },
                ..Settings::default()
            },
            limits: Limits {
                page_chunks: dice.pick(&[1, 2, 256]),
                remembered_writers: dice.pick(&[1, 2, 256, 256]),
            },
            servers,
            has_latecomer,
            drives_per_server: dice.pick(&[1, 1, 1, 2]),
            clients: dice.within(2..=4),
            sharers: dice.pick(&[0, 0, 3, 4]),
            has_owner,
            files: dice.within(1..=2),
            chunks_per_file: dice.pick(&[1, 1, 2, 3, MAX_CHUNKS]),
            read_percent: dice.pick(&[20, 50, 80]),
            delete_percent: dice.pick(&[0, 5, 25]),
            fence_percent: dice.pick(&[0, 0, 3, 15]),
            think_time: ms(dice.pick(&[5, 20, 60, 300])),
            client_timeout: ms(dice.pick(&[60, 250, 700])),
            network_lag: ms(dice.pick(&[2, 10, 25])),
            disk_lag: ms(dice.pick(&[2, 20, 120])),
            loss_percent: dice.pick(&[0, 0, 1, 5]),
            duplicate_percent: dice.pick(&[0, 2, 15]),
            stragglers: dice.pick(&[0, 2, 20]),
            slow_kinds: if dice.percent(50) { dice.roll() } else { 0 },
            faults,
            fault_gap: ms(dice.pick(&[700, 2000, 5000])),
            storm: ms(dice.pick(&[8000, 14_000, 20_000])),
            ambush_percent: dice.pick(&[0, 10, 40]),
            is_reckless,
            has_one_fault: false,
            lasting: None,
            outage: None,
            aftermath: None,
            forgets: false,
            format_level: FormatLevel::FIRST,
        }
    }
}
