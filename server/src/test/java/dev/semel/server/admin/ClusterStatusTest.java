package dev.semel.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.Hearing;
import dev.semel.host.wire.NodeHealth;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.LivenessReport;
import dev.semel.server.map.MapChanges;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Judging one group, whose members are nodes 1 to 5 of eight. */
class ClusterStatusTest {
  private static final List<Integer> MEMBERS = List.of(1, 2, 3, 4, 5);
  private static final ClusterMap MAP =
      new ClusterMap(
          ClusterMap.FORMAT,
          "0123456789ab",
          2,
          IntStream.rangeClosed(1, 8).mapToObj(ClusterStatusTest::node).toList(),
          List.of(MEMBERS),
          Map.of());

  private final Map<Integer, NodeStatus> answers = new HashMap<>();
  private final Map<Integer, Map<Integer, Long>> unheard = new HashMap<>();
  private final ClusterStatus clusterStatus = new ClusterStatus(MAP, answers, Map.of());

  @Test
  void thePrimaryOfTheLatestViewIsBelievedOverAnOldOne() {
    answer(1, 5L, MEMBERS);
    answer(2, 6L, List.of(2, 3, 4));
    answer(3, null, MEMBERS);

    assertThat(clusterStatus.groups())
        .containsExactly(
            new ClusterStatus.Group(0, 2, 6L, MEMBERS, List.of(2, 3), 0, List.of(), null, null));
    assertThat(clusterStatus.healthy()).isFalse();
  }

  @Test
  void nodesMayStopOnlyIfAMajorityAndAReadyMemberStay() {
    MEMBERS.forEach(
        node -> answer(node, node == 1 ? 5L : null, List.of(1, 2, 3, 4), health(true, node <= 2)));
    NodeAdvice advice = new NodeAdvice(clusterStatus);

    assertThat(advice.whyNotStop(List.of(1, 5, 6))).isEmpty();
    assertThat(advice.whyNotStop(List.of(3, 4)).orElseThrow())
        .contains("no majority without nodes [3, 4, 5]");
    answer(1, 5L, MEMBERS, health(true, true));
    assertThat(advice.whyNotStop(List.of(3, 4))).isEmpty();
    assertThat(advice.whyNotStop(List.of(1, 2)).orElseThrow()).contains("ready to lead");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"diskNanos\": 1600000000}", "{\"shortOfRoom\": true}"})
  void aMemberThatCanStoreNothingIsNoPartOfTheMajorityThatStays(String condition) {
    MEMBERS.forEach(node -> answer(node, node == 1 ? 5L : null, MEMBERS, health(true, true)));
    answer(5, null, MEMBERS, StatusJson.read(condition.getBytes(UTF_8), NodeHealth.class));
    NodeAdvice advice = new NodeAdvice(clusterStatus);

    assertThat(advice.whyNotStop(List.of(3))).isEmpty();
    assertThat(advice.whyNotStop(List.of(3, 4)).orElseThrow())
        .contains("no majority without nodes [3, 4, 5]");
  }

  @Test
  void theNodesThatStayNeedOneThatReachesAMajorityInBothDirections() {
    unheard.put(3, Map.of(4, 5_000L, 5, 100L));
    MEMBERS.forEach(node -> answer(node, node == 1 ? 5L : null, MEMBERS, health(true, true)));
    NodeAdvice advice = new NodeAdvice(clusterStatus);
    assertThat(advice.whyNotStop(List.of(1, 2))).as("node 5 reaches both").isEmpty();

    unheard.put(5, Map.of(3, 5_000L));
    answer(5, null, MEMBERS, health(true, true));

    assertThat(advice.whyNotStop(List.of(1))).isEmpty();
    assertThat(advice.whyNotStop(List.of(1, 2)).orElseThrow())
        .contains("links between nodes [3, 4, 5] are broken");
  }

  @Test
  void deadMembersCanBeReplacedButLiveOnesNotByTheDead() {
    List.of(1, 2, 3, 6, 7).forEach(node -> answer(node, null, List.of(1, 2, 3)));

    assertThatCode(() -> clusterStatus.checkSafe(placedOn(1, 2, 3, 6, 7)))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> clusterStatus.checkSafe(placedOn(1, 2, 8, 4, 5)))
        .hasMessageContaining("node 8 would take on replicas, but does not answer");
  }

  @Test
  void ofTwoNewcomersThatDiedBeforeTheyJoinedOneCanBeReplaced() {
    List.of(1, 2, 3, 4, 5, 8).forEach(node -> answer(node, null, MEMBERS));
    ClusterStatus moving = new ClusterStatus(placedOn(1, 2, 3, 6, 7), answers, Map.of());

    assertThatCode(() -> moving.checkSafe(placedOn(1, 2, 3, 8, 7))).doesNotThrowAnyException();
  }

  @Test
  void aNodeIsGivenNewAddressesOnlyIfItListensThere() {
    MEMBERS.forEach(node -> answer(node, null, MEMBERS));
    Address wrong = new Address("wrong", 2);

    for (int id : List.of(1, 8)) {
      NodeEntry moved = new NodeEntry(id, node(id).http(), wrong, "", NodeEntry.State.ACTIVE);
      ClusterMap next =
          MAP.next(
              MAP.nodes().stream().map(it -> it.id() == id ? moved : it).toList(), MAP.placement());
      assertThatThrownBy(() -> clusterStatus.checkSafe(next))
          .hasMessageContaining("node " + id + " does not listen at n" + id + ":1 and wrong:2");
    }
  }

  @Test
  void aNodeThatAnnouncesAnAddressGetsItOnlyIfItServesThereAloneAndIsNoStrayCopy() {
    MEMBERS.forEach(node -> answer(node, null, MEMBERS));
    Optional<NodeStatus> itself = Optional.of(answers.get(1));
    Optional<NodeStatus> another = Optional.of(answers.get(2));
    Optional<NodeStatus> none = Optional.empty();
    NodeEntry former =
        new NodeEntry(1, new Address("old", 1), new Address("old", 2), "", NodeEntry.State.ACTIVE);
    ClusterMap map = MapChanges.readdress(MAP, former);
    List<NodeEntry> file = List.of(node(1));

    assertThat(AddressChanges.hasMoved(map, file, node(1), itself, none)).isTrue();
    assertThat(AddressChanges.hasMoved(map, file, node(1), itself, another)).isTrue();
    assertThat(AddressChanges.hasMoved(map, file, node(1), itself, itself)).isFalse();
    assertThat(AddressChanges.hasMoved(map, file, node(1), another, none)).isFalse();
    assertThat(AddressChanges.hasMoved(map, List.of(former), node(1), itself, none)).isFalse();
  }

  @Test
  void aNodeThatHoldsNoReplicaGetsItsNewAddressToo() {
    answer(6, null, MEMBERS);
    ClusterMap map =
        MapChanges.readdress(
            MAP,
            new NodeEntry(6, new Address("old", 1), node(6).peer(), "", NodeEntry.State.ACTIVE));

    assertThat(
            AddressChanges.hasMoved(
                map, List.of(), node(6), Optional.of(answers.get(6)), Optional.empty()))
        .isTrue();
  }

  @Test
  void aGroupWithoutAMajorityCannotMove() {
    List.of(1, 2, 6, 7, 8).forEach(node -> answer(node, null, List.of(1, 2)));

    assertThatThrownBy(() -> clusterStatus.checkSafe(placedOn(1, 2, 6, 7, 8)))
        .hasMessageContaining("only 2 of its 5 members are up");
  }

  @Test
  void aGroupWithoutAPrimaryNamesItsMembersThatLackRoom() {
    MEMBERS.forEach(node -> answer(node, null, MEMBERS));
    assertThat(clusterStatus.groups().getFirst().trouble()).isEqualTo("it is choosing a primary");

    NodeHealth full = StatusJson.read("{\"shortOfRoom\": true}".getBytes(UTF_8), NodeHealth.class);
    List.of(2, 3, 8).forEach(node -> answer(node, null, MEMBERS, full));
    assertThat(clusterStatus.groups().getFirst().trouble())
        .contains("nodes [2, 3] may lack the room");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"syncs\": \"QUICK\", \"fit\": true, \"heirs\": []}",
        "{\"featureLevel\": 4, \"transferTargets\": []}"
      })
  void aHalfDoneUpgradeIsNamed(String condition) {
    byte[] old = condition.getBytes(UTF_8);
    MEMBERS.forEach(node -> answer(node, null, MEMBERS, StatusJson.read(old, NodeHealth.class)));
    assertThat(clusterStatus.advice()).isEmpty();

    answer(1, null, List.of(1));
    assertThat(clusterStatus.advice())
        .singleElement()
        .asString()
        .startsWith("Nodes [2, 3, 4, 5] run an older build");

    MEMBERS.forEach(node -> answer(node, null, MEMBERS));
    assertThat(clusterStatus.advice()).isEmpty();
  }

  @Test
  void aWholeClusterIsReadyOnlyIfEveryMemberCanLeadAndIsWarm() {
    IntStream.rangeClosed(1, 8)
        .forEach(
            node -> answer(node, node == 1 ? 5L : null, MEMBERS, health(node <= 5, node <= 5)));
    assertThat(clusterStatus.ready()).isTrue();

    answer(2, null, MEMBERS, health(false, true));
    answer(3, null, MEMBERS, health(true, false));

    assertThat(clusterStatus.healthy()).isTrue();
    assertThat(clusterStatus.ready()).isFalse();
    assertThat(clusterStatus.unready()).containsOnlyKeys(2, 3);
  }

  @Test
  void wheneverAClusterIsReadyAnyOneNodeMayStop() {
    Random random = new Random(1);
    int ready = 0;
    for (int round = 0; round < 1_000; round++) {
      MEMBERS.forEach(
          node ->
              unheard.put(
                  node,
                  MEMBERS.stream()
                      .filter(it -> !it.equals(node) && random.nextInt(3) == 0)
                      .collect(toMap(it -> it, _ -> 5_000L))));
      answerAllWell();
      if (clusterStatus.ready()) {
        ready++;
        assertThat(MEMBERS)
            .allMatch(it -> new NodeAdvice(clusterStatus).whyNotStop(List.of(it)).isEmpty());
      }
    }
    assertThat(ready).isBetween(20, 900);
  }

  @Test
  void aNodeThatHearsOnlyABareMajorityIsNotReadyUnlessTheRestAreDown() {
    unheard.put(2, Map.of(4, 5_000L, 5, 5_000L));
    answerAllWell();
    Readiness readiness =
        new Readiness(() -> answers.get(2), () -> MAP, it -> completedFuture(answers.get(it.id())));
    assertThat(readiness.whyNot()).contains("it cannot hear nodes [4, 5], though others can");
    assertThat(clusterStatus.unready()).containsOnlyKeys(2);

    List.of(1, 3).forEach(node -> unheard.put(node, unheard.get(2)));
    answerAllWell();
    assertThat(readiness.whyNot()).isEmpty();
  }

  @Test
  void aProbeOutlastsAHandOverButNotAViewChangeThatIsStuck() {
    answerAllWell();
    NodeStatus well = answers.get(2);
    NodeStatus changing = inState(well, "view-change");

    assertThat(
            new Readiness(List.of(changing, changing, well).iterator()::next, () -> MAP, null)
                .whyNot())
        .isEmpty();
    assertThat(new Readiness(() -> changing, () -> MAP, null).whyNot())
        .contains("its replica of group 0 is view-change");
  }

  @Test
  void aDrainedNodeWithAFullDiskIsNotReady() {
    answer(
        2,
        null,
        MEMBERS,
        StatusJson.read("{\"shortOfRoom\": true}".getBytes(UTF_8), NodeHealth.class));

    assertThat(answers.get(2).whyNotReady(MapChanges.drain(MAP, List.of(2), true))).isPresent();
  }

  private void answerAllWell() {
    IntStream.rangeClosed(1, 8)
        .forEach(node -> answer(node, node == 1 ? 5L : null, MEMBERS, health(true, true)));
  }

  @Test
  void aDrainedNodeIsReadyThoughItDoesNotLead() {
    answer(2, null, MEMBERS, health(false, true));

    assertThat(answers.get(2).whyNotReady(MapChanges.drain(MAP, List.of(2), true))).isEmpty();
  }

  @Test
  void aNodeIsNotReadyBeforeItHoldsEveryGroupThatTheMapGivesIt() {
    answer(6, null, MEMBERS, health(true, true));

    assertThat(answers.get(6).whyNotReady(placedOn(1, 2, 3, 4, 6)))
        .contains("its replica of group 0 is missing");
  }

  @Test
  void aMemberThatIsToLeaveIsNotReadyWithoutItsReplica() {
    ClusterMap moving = placedOn(1, 2, 3, 4, 6);
    answerAllWell();
    NodeStatus well = answers.get(5);
    answerEmpty(5, "serving");
    Readiness readiness = readinessOf(5, moving);
    assertThat(readiness.whyNot()).contains("its replica of group 0 is missing");

    unheard.put(5, Map.of(1, 0L));
    answer(5, null, MEMBERS);
    String arriving =
        new String(StatusJson.write(inState(answers.get(5), "catching-up")), UTF_8)
            .replaceAll("(\"members\" ?: ?)\\[.*?]", "$1[]");
    answers.put(5, StatusJson.read(arriving.getBytes(UTF_8), NodeStatus.class));
    assertThat(answers.get(5).groups().getFirst().members()).isEmpty();
    assertThat(readiness.whyNot()).contains("its replica of group 0 is catching-up");

    answers.put(5, inState(well, "catching-up"));
    assertThat(readiness.whyNot()).contains("its replica of group 0 is catching-up");

    answers.put(5, well);
    assertThat(readiness.whyNot()).isEmpty();
  }

  @Test
  void norIsItWhileItsGroupHasNoPrimary() {
    MAP.nodes().forEach(it -> answer(it.id(), null, MEMBERS));
    answerEmpty(5, "serving");

    assertThat(readinessOf(5, placedOn(1, 2, 3, 4, 6)).whyNot())
        .contains("its replica of group 0 is missing");
  }

  @Test
  void peersThatAreStillStartingAreAskedAgainWhetherTheyCountOnIt() {
    MAP.nodes().forEach(it -> answerEmpty(it.id(), it.id() == 5 ? "serving" : "starting"));
    Readiness readiness = readinessOf(5, placedOn(1, 2, 3, 4, 6));
    assertThat(readiness.whyNot()).contains("no other node has said which groups count on it");
    answerEmpty(8, "serving");
    var _ = readiness.whyNot();

    answer(1, 5L, MEMBERS);
    assertThat(readiness.whyNot()).contains("its replica of group 0 is missing");
  }

  @Test
  void aNodeThatHasLeftIsReadyThoughALaggingBackupStillCountsOnIt() {
    answerAllWell();
    answerEmpty(5, "serving");
    String json = new String(StatusJson.write(answers.get(1)), UTF_8);
    String replaced = json.replaceAll("(\"members\" ?: ?)\\[.*?]", "$1[1,2,3,4,6]");
    answers.put(1, StatusJson.read(replaced.getBytes(UTF_8), NodeStatus.class));

    assertThat(readinessOf(5, placedOn(1, 2, 3, 4, 6)).whyNot()).isEmpty();
  }

  @Test
  void aBackupThatLacksCommitsIsNotReady() {
    answerAllWell();
    answer(5, null, List.of(1, 2, 3, 4), health(true, true));
    assertThat(readinessOf(5, MAP).whyNot()).contains("its replica of group 0 is catching-up");

    answer(5, null, MEMBERS, health(true, true));
    assertThat(readinessOf(5, MAP).whyNot()).isEmpty();
  }

  private Readiness readinessOf(int node, ClusterMap map) {
    return new Readiness(
        () -> answers.get(node), () -> map, it -> completedFuture(answers.get(it.id())));
  }

  private void answerEmpty(int node, String state) {
    answer(8, null, MEMBERS);
    String json =
        new String(StatusJson.write(answers.get(8)), UTF_8)
            .replaceAll("(\"node\" ?: ?)8", "$1" + node)
            .replace("serving", state);
    answers.put(node, StatusJson.read(json.getBytes(UTF_8), NodeStatus.class));
  }

  @Test
  void aNodeWithNoReplicaIsReadyThoughAnotherNeverAnswers() {
    answerAllWell();
    CompletableFuture<NodeStatus> frozen = new CompletableFuture<>();
    Readiness readiness =
        new Readiness(
            () -> answers.get(6),
            () -> MAP,
            it -> it.id() == 7 ? frozen : completedFuture(answers.get(it.id())));

    assertThat(CompletableFuture.supplyAsync(readiness::whyNot))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(Optional.empty());
  }

  @Test
  void aNodeOfAnEarlierReleaseIsNotAddedToGroupsThatHaveLeftItBehind() {
    NodeHealth current =
        StatusJson.read("{\"featureLevel\": 10}".getBytes(UTF_8), NodeHealth.class);
    ClusterMap five = MAP.next(MAP.nodes().subList(0, 5), MAP.placement());
    ClusterMap next = MapChanges.replace(five, 5, node(6));
    ClusterStatus status = new ClusterStatus(five, answers, Map.of());
    MEMBERS.forEach(node -> answer(node, null, MEMBERS, current));
    answer(6, null, MEMBERS);
    assertThatThrownBy(() -> status.checkSafe(next))
        .hasMessageContaining("node 6 runs an earlier version than the members of group 0");

    answer(6, null, MEMBERS, current);
    assertThatCode(() -> status.checkSafe(next)).doesNotThrowAnyException();
  }

  @Test
  void aDeadMemberMayHaveKeptItsGroupAtItsSuccessorsLevel() {
    NodeHealth current =
        StatusJson.read("{\"featureLevel\": 10}".getBytes(UTF_8), NodeHealth.class);
    ClusterMap five = MAP.next(MAP.nodes().subList(0, 5), MAP.placement());
    List<Integer> up = List.of(1, 2, 3, 4);
    up.forEach(node -> answer(node, null, up, current));
    answer(6, null, MEMBERS);
    ClusterStatus status = new ClusterStatus(five, answers, Map.of(5, "it is down"));

    assertThatCode(() -> status.checkSafe(MapChanges.replace(five, 5, node(6))))
        .doesNotThrowAnyException();
  }

  private static NodeStatus inState(NodeStatus backup, String state) {
    String json = new String(StatusJson.write(backup), UTF_8).replace("backup", state);
    return StatusJson.read(json.getBytes(UTF_8), NodeStatus.class);
  }

  private static NodeHealth health(boolean canLead, boolean warm) {
    String json = "{\"canLead\": %s, \"warm\": %s}".formatted(canLead, warm);
    return StatusJson.read(json.getBytes(UTF_8), NodeHealth.class);
  }

  private void answer(int node, Long view, List<Integer> sound) {
    answer(node, view, sound, NodeHealth.UNKNOWN);
  }

  private void answer(int node, Long view, List<Integer> sound, NodeHealth health) {
    List<NodeStatus.Group> held =
        MEMBERS.contains(node)
            ? List.of(
                new NodeStatus.Group(
                    0,
                    view == null ? "backup" : "primary",
                    view,
                    node,
                    MEMBERS,
                    sound,
                    1,
                    1,
                    null,
                    null))
            : List.of();
    answers.put(
        node,
        new NodeStatus(
            node,
            null,
            node(node),
            NodeStatus.State.SERVING,
            MAP.cluster(),
            "",
            2,
            1,
            MAP.nodes().size(),
            MAP.nodesAround(node),
            held,
            health,
            null,
            ArchiveStatus.NONE,
            null,
            List.of(),
            0,
            0,
            unheard.containsKey(node) ? liveness(node) : null));
  }

  private LivenessReport liveness(int node) {
    Hearing hearing = new Hearing(60_000, unheard.get(node), 7);
    return new LivenessReport(
        MAP.cluster(), node, hearing, LivenessReport.NEVER, 0, 0, 0, 0, "", Map.of());
  }

  private static ClusterMap placedOn(Integer... nodes) {
    return MAP.next(MAP.nodes(), List.of(List.of(nodes)));
  }

  static NodeEntry node(int id) {
    return new NodeEntry(
        id, new Address("n" + id, 1), new Address("n" + id, 2), "", NodeEntry.State.ACTIVE);
  }
}
