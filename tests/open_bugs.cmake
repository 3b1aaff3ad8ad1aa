# The C++ tests whose bugs are open. docs/known-bugs.md describes them. CTest includes this
# file after it has discovered a directory's tests.

# Each name is as `ctest -N` prints it. A listed test must end with a failed assertion. If it passes,
# crashes or throws, CTest reports it, so that this list stays true.
set(open_bug_tests
    # A camera that is out of range cannot see a thief's revision.
    durability.ForgedScheduleTest.BacklogOfACameraThatWasOutOfRangeKeepsItsRetention
    # A stall with no revision leaves the records of a feed on schedule.
    durability.ForgedScheduleTest.CutoffInAnUnreportedStallKeepsOnlyThePublishedSegments
    # A pole that finds no neighbour for 3 s answers from its own records.
    durability.UnheardRecordTest.RestartedPoleThatHearsNoNeighborYetServesNoWithdrawnVideo
    # A pole that lacks a revocation's lists spares what arrived just after the cutoff.
    directory.MissingListsTest.RevocationStopsAClipThatArrivedJustAfterItsCutoff
    # Admission counts a clip once, whatever its viewers' positions.
    forwarder.TunnelTest.RefusesAViewerOfACarriedClipAtAPositionThatDoesNotFit
    # A phone challenges a beacon's source only after it has failed to answer.
    routing.ReplayedBeaconTest.AnArrivingPhoneSendsNoRequestToARecording
    # An empty control budget delays probes.
    routing.SaturatedChannelTest.ManyDeadNeighborsAreDownAfterTheNeighborTimeout
    # The default access radio broadcasts faster than a provisioned one.
    scenario.DefaultRadiosTest.FieldProfileBroadcastsAtTheAccessRateThatProvisionSets
    # A jam's onset outlasts the short buffers of the viewers behind it.
    promises.JamCollapseTest.AJamOnASideBranchSparesAFullMainField
    # Enhancement layers freeze pages when a jam takes most of their cell.
    promises.JammedCellTest.SharpFallOfTheRateFreezesNoPage
    # The mesh's own frames can explain a jam's busy time.
    promises.JammedCellTest.MapNamesAJamBesideABusyPoleOnTheSameChannel
    # A release that cannot stage another reports the same errors as a bad package or a full disk.
    fleet.ReleaseRecoveryTest.AConfirmedReleaseThatCannotStageIsReplacedOverTheMesh
    # The free list of an earlier release's store has no checksum.
    runtime.PageChecksumsTest.OverwriteOfFreeSpaceSparesAPageThatAnOldStoresFreeListNames
    # A pole with a valid key can advertise a route to any node.
    routing.HostileNeighborTest.APoleCannotInventARoute
    # Wrong or coarse wall clocks make two histories look the same to the poles.
    directory.IndistinguishableTimesTest.CameraClockThatIsBehindAddsNoSegmentsAfterTheExpiry
    directory.IndistinguishableTimesTest.ClipThatIsDatedWithinItsHoldersOutageStaysTrusted
    directory.IndistinguishableTimesTest.CutoffAfterAnOutageKeepsNothingFromAfterIt
    # A playlist's end is shared only if no pole is silent.
    gateway.PlaylistAgreementTest.AnEndHoldsOnOtherPolesWhileOneIsOff
    # A page plays the third late segment in a row.
    player.LateSegmentTest.AStalledPageNeverResumesBeyondTheDelayLimit
    # A search waits its turn among those for missing segments of its stream.
    forwarder.MissLimiterTest.ScatteredMissesDelayALaterSegmentByAtMostTwoSeconds
    # Segments go ahead of the announcements for more than 8 pages.
    cell.ResponseQueueTest.NoSegmentPrecedesAWaitingUrgentMessage
    # Routes stay missing for long on a dense site with a busy channel.
    routing.RouteConvergenceTest.DenseSiteConvergesWithin30SecondsOnABusyChannel
    # On a chain that carries 78% of the base layer, some pages are frozen far longer than 22%.
    promises.SpareCapacityTest.OverloadedChainKeepsPagesToItsDeficitOnEverySeed
)

# The list holds for the tests' own seeds.
if(open_bug_tests AND NOT DEFINED ENV{RIDGECAST_TEST_SEED})
  set_tests_properties(
    ${open_bug_tests} PROPERTIES PASS_REGULAR_EXPRESSION "\\[  FAILED  \\] 1 test, listed below"
                                 FAIL_REGULAR_EXPRESSION "thrown in ;Sanitizer")
endif()
