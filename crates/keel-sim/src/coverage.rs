//! How often each rare situation was reached. A promise that held only because nothing tested it proves little.

use keel_state::{Reason, Tally};
use strum::{IntoStaticStr, VariantArray};

/// Something that a run may or may not get to. The names are what is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Situation {
    SimulatedSeconds,
    PacketsReleased,
    ParkedPacketLeft,
    ParkedPacketUnanswered,
    VerdictLateOrRepeated,
    ParkingFull,
    // Faults.
    Crash,
    RestartBeforeDetection,
    SuspectedWithRaisedTimeout,
    DeclaredGone,
    Pause,
    PauseOfOneWorker,
    PauseWithClockStopped,
    PauseAfterAcknowledgement,
    PauseAfterRelease,
    Isolation,
    DeafNode,
    MuteNode,
    PairCut,
    Split,
    Flapping,
    BadNetwork,
    OnePortLost,
    WorkersCutOneWay,
    LargeDatagramsLost,
    LossyPath,
    NodeLostRouters,
    LeftByExit,
    ZoneLostRouters,
    JunkFlood,
    NewFlowRefusedInOverload,
    Overload,
    ClockJump,
    EtcdDown,
    EtcdSlow,
    EtcdRestored,
    FaultDuringTakeover,
    FaultDuringNewCopy,
    FaultDuringPlannedMove,
    TwoCrashesSurvivedWithThreeCopies,
    // Faults that overlap, before a shard is protected again.
    UnprotectedOwnerCrashed,
    UnprotectedOwnerStalled,
    FillingBackupStalled,
    RecoveringOwnerCrashed,
    RecoveringOwnerStalled,
    SourceOfRecoveryCrashed,
    SourceOfRecoveryStalled,
    SecondFailoverBeforeProtection,
    RecoveredFromReplacedOwner,
    RecoveredFromReplacedBackup,
    RecoveredFromNodeThatReturnedBeforeCrash,
    RecoveredFromNodeThatReturnedAfterCrash,
    RecoveredWithThreeCopies,
    RecoveredDuringPlannedMove,
    RecoveredAfterFillingBackupStalled,
    ForwardedWithNodeStillDown,
    TwoHoldersOfThree,
    OneOfTwoHoldersCrashed,
    LostWithTwoHoldersOfThree,
    // Upkeep.
    Drained,
    DrainCalledOff,
    StoppedAfterDrain,
    FaultDuringDrain,
    LateJoin,
    FaultDuringRebalancing,
    ZoneLost,
    // The map.
    Takeover,
    BackupReplaced,
    KeptCopyReadmitted,
    Handover,
    HandoverOverdue,
    StartedAfresh,
    StartedAfreshWithPartialCopy,
    WriteLostTheRace,
    WriteAppliedWithoutAnswer,
    WriteAppliedAfterWriterDied,
    EntryLearntFromPeer,
    OlderMapRefused,
    DetourUsed,
    // The log and the gate.
    DeposedOwnerProcessedPacket,
    OldOwnerReleasedAfterTakeover,
    UnreleasedChangeLost,
    NewOwnerWasAhead,
    NewOwnerCaughtUp,
    ReleasedWhileCopying,
    MessageFenced,
    BatchResent,
    BatchOutOfOrder,
    LogRelayed,
    StaleInputDropped,
    StalePacketDropped,
    GateFull,
    LogFull,
    RetainedLogFull,
    BatchUndone,
    CopyTooFarBehind,
    ClosedWhileResting,
    CopyVerified,
    // The network functions.
    PoolFull,
    QuotaReached,
    TableFull,
    PortReused,
    FlowExpired,
    DormantFlowMarked,
    ForgedSegmentDroppedAfterTakeover,
    // Runs that start old.
    ShardTimeWrapped,
    NodeClockCrossedBoundary,
    CalendarCrossedBoundary,
    EpochCrossedBoundary,
    BatchCrossedBoundary,
    IncarnationCrossedBoundary,
    RevisionCrossedBoundary,
    CountersCrossedBoundaryBeforeTakeover,
    SequenceNumberWrapped,
    // Mixed traffic, which must come after plain traffic.
    PortShared,
    PortSharedAfterTakeover,
    ParkedAmongMixedTraffic,
    InvitedAfterTakeover,
    KeptOutAfterTakeover,
    Bypassed,
    IcmpErrorMade,
    IcmpErrorForwardedAfterTakeover,
    FragmentsMadeUpADatagram,
    Hairpin,
    HairpinBetweenNodes,
    HairpinInFragments,
    HairpinOfIcmpError,
    TcpPortSharedAfterTakeover,
    TcpInvitedAfterTakeover,
    TcpDataPassedAfterTakeover,
    ForgedFragmentsDroppedAfterTakeover,
    IcmpErrorMadeAboutTcp,
    ResetMade,
    IcmpErrorAboutTcpForwardedAfterTakeover,
    TcpHairpinInFragments,
    BacklogFull,
    InboundShareReached,
    ReportLost,
    SinkDown,
    EventReportedAgain,
    EventReportedByHeir,
    BlockChangedHands,
    EventNumberCrossedBoundary,
    PacketsAttributed,
    // Bulk traffic, which must come after mixed traffic.
    HighSlotUsedAfterTakeover,
    SlotPastAMillionUsedAfterTakeover,
    ParkedAmongBulkTraffic,
    ReleasedWhileCopyingLargeTable,
    LargeTableFull,
    KeptFromReserve,
    MassExpiry,
    MassExpiryAfterTakeover,
    ManySubscribers,
    ManyAddresses,
    ManyBlocksOnAnAddress,
    LargeLogAttributed,
    FlowOlderThanTheWrapTakenOver,
    // Growth, which must come after that.
    TableResized,
    ShardGrew,
    ShardShrank,
    FailoverDuringResize,
    ResizeEndedBesideKeptCopy,
    ThirdCopiesAdded,
    // Load, which must come after growth.
    MovedToAnotherWorker,
    MovedToBackup,
    MovedToThirdNode,
    FaultDuringMoveForLoad,
    FailoverAwayFromHome,
    // Upgrades, which must come last.
    Upgraded,
    RolledBack,
    ReleaseStayedOut,
    FormatRaisedDuringFault,
    UpgradeFinished,
}

impl Reason for Situation {
    fn index(self) -> usize {
        self as usize
    }
}

/// Counts over any number of runs.
#[derive(Clone, Debug, Default)]
pub struct Coverage(Tally<Situation>);

impl Coverage {
    pub(crate) fn add(&mut self, situation: Situation, times: u64) {
        self.0.add(situation, times as usize);
    }

    pub(crate) fn reach(&mut self, situation: Situation) {
        self.0.count(situation);
    }

    /// Without the situations before `first`, which another kind of traffic has to reach by itself.
    pub(crate) fn starting_with(&self, first: Situation) -> Self {
        let mut kept = Self::default();
        for &situation in &Situation::VARIANTS[first.index()..] {
            kept.add(situation, self.0.get(situation));
        }
        kept
    }

    /// The sum of the two.
    pub fn merged(mut self, other: &Self) -> Self {
        Situation::VARIANTS.iter().for_each(|&situation| self.add(situation, other.0.get(situation)));
        self
    }

    /// Every situation's name and count.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter()
    }

    /// The names of those that were never reached.
    pub fn unreached(&self) -> Vec<&'static str> {
        self.counts().filter(|&(_, count)| count == 0).map(|(name, _)| name).collect()
    }
}
