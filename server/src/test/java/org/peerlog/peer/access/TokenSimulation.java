package org.peerlog.peer.access;

import static org.peerlog.datalog.value.Invariants.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.transport.PerfectLinks;
import org.peerlog.peer.access.TokenMachine.Edition;
import org.peerlog.peer.membership.OwnerChoices;
import org.peerlog.peer.membership.SimulatedAuthority;
import org.peerlog.peer.trust.History.CompleteCopy;
import org.peerlog.peer.trust.Register;

/**
 * One peer's tokens are made and revoked while its two copies move, swap roles and are replaced,
 * under the real rules of the owner and the authority. Machines crash, hear of directories late,
 * and lose frames. One copy at a time gets an empty or old data folder, or is lost for good. Nobody
 * lies, and a model stands in for the roll call.
 *
 * <p>No copy may ever accept a token whose revocation was confirmed. In the end both copies must
 * accept every other token that was confirmed.
 */
final class TokenSimulation {
  private static final int NODES = 4;
  private static final int FIRST_TOKENS = 3;
  private static final boolean IS_TRACING = Boolean.getBoolean("trace");
  private static final int STEPS = 400;
  private static final int CALM_ROUNDS = 8;

  private record Letter(TokenMachine from, TokenMachine to, byte[] frame) {}

  private final SplittableRandom random;
  private final Path folder;
  private final SimulatedAuthority authority;
  private final List<TokenMachine> machines = new ArrayList<>();

  /** By node, as the latest directory has them. */
  private final List<TokenMachine> listed = new ArrayList<>();

  private final List<Edition> editions = new ArrayList<>();
  private final List<Letter> letters = new ArrayList<>();
  private final Map<TokenMachine, Map<Path, byte[]>> oldData = new HashMap<>();
  private final List<Token.Minted> live = new ArrayList<>();
  private final List<Token.Minted> revoked = new ArrayList<>();
  private final Map<TokenMachine, String> states = new HashMap<>();
  private final List<String> story = new ArrayList<>();

  /** The one machine whose data has been harmed since the peer was last settled. */
  private @Nullable TokenMachine harmed;

  private boolean trustsEarlier;
  private int tokens;

  /** Since the peer was last settled. */
  private int moves;

  /**
   * Tokens may be lost if a data folder is harmed amid two moves that do not wait for each other.
   */
  private boolean isLossExcused;

  boolean excusesLosses = true;

  TokenSimulation(long seed, Path folder) throws IOException {
    this.random = new SplittableRandom(seed);
    this.folder = folder;
    for (int node = 0; node < NODES; node++) {
      machines.add(newMachine(node));
    }
    listed.addAll(machines);
    authority = new SimulatedAuthority(keysOf(listed));
    publish();
    calm();
    for (int i = 0; i < FIRST_TOKENS; i++) {
      make(holders().getFirst());
    }
    calm();
    story.clear();
  }

  /** Returns how many revocations were confirmed; throws if a promise is broken. */
  int run() throws IOException {
    for (int step = 0; step < STEPS; step++) {
      TokenMachine machine = random.nextBoolean() ? pick(machines) : pick(holders());
      switch (random.nextInt(24)) {
        case 0 -> move();
        case 1 -> harm(machine);
        case 2 -> make(machine);
        case 3 -> revoke(machine);
        case 4, 5 -> machine.adopt(random.nextBoolean() ? last() : pick(editions));
        case 6, 7, 8, 9 -> letTimePass(machine);
        case 10 -> oldData.putIfAbsent(machine, TokenMachine.tokenFilesIn(machine.data));
        case 11 -> calmRound();
        default -> deliverAny();
      }
      observe();
    }
    calm();
    if (!isLossExcused) {
      recover();
    }
    return revoked.size();
  }

  /** Every fault ends, the owner signs what is asked, and no token may be missing. */
  void recover() throws IOException {
    calm();
    for (int signatures = 0; signatures < 3 && !isSettled(); signatures++) {
      check(
          isInDoubt() || machines.stream().anyMatch(each -> each.isLost),
          "the copies wait for nobody: %s %s",
          story,
          waits());
      trustsEarlier |= isInDoubt();
      check(
          place(last().peer().primary(), last().peer().replica(), listed, !isInDoubt()),
          "no sign-off: %s",
          story);
      calm();
    }
    check(isSettled(), "the copies wait for ever: %s %s", story, waits());
    for (Token.Minted each : live) {
      check(
          holders().stream().allMatch(copy -> copy.accepts(each.secret())),
          "%s is lost: %s",
          each.token().name(),
          story);
    }
  }

  /** That node gets the latest directory, and sends what is due. */
  void tell(int node) throws IOException {
    machine(node).adopt(last());
    letTimePass(machine(node));
  }

  TokenMachine machine(int node) {
    return listed.get(node);
  }

  void place(int primary, int replica) throws IOException {
    check(place(primary, replica, listed, /* signsOff= */ false), "it is refused: %s", story);
  }

  private void observe() {
    moves = harmed == null && isSettled() ? 0 : moves;
    isLossExcused |= excusesLosses && harmed != null && moves > 1;
    TokenMachine primary = holders().getFirst();
    if (!isLossExcused
        && primary.edition().equals(last())
        && takesChanges(primary)
        && hasPassedRollCall(primary)) {
      for (Token.Minted each : live) {
        check(primary.accepts(each.secret()), "%s is lost: %s", each.token().name(), story);
      }
    }
    for (TokenMachine machine : machines) {
      String state = IS_TRACING ? machine.describe() : "";
      if (IS_TRACING && !state.equals(states.put(machine, state))) {
        story.add(name(machine) + " " + state);
      }
      for (Token.Minted each : machine.identifies() ? revoked : List.<Token.Minted>of()) {
        check(
            !machine.accepts(each.secret()),
            "%s accepts %s: %s",
            name(machine),
            each.token().name(),
            story);
      }
    }
  }

  void make(TokenMachine machine) {
    if (takesChanges(machine)) {
      Token.Minted minted = Token.mint("t" + ++tokens, Role.AUDITOR, null);
      whenConfirmed(machine, minted.token(), "made", () -> live.add(minted));
    }
  }

  void revoke(TokenMachine machine) {
    if (takesChanges(machine) && live.size() > 1) {
      Token.Minted minted = live.remove(random.nextInt(live.size()));
      whenConfirmed(machine, minted.token().revoke(), "revoked", () -> revoked.add(minted));
    }
  }

  /** To make a token at a primary that is in doubt would be to give the others up. */
  private static boolean takesChanges(TokenMachine machine) {
    return machine.identifies()
        && machine.peer().primary() == machine.node
        && !machine.keyrings().isInDoubt(machine.peer());
  }

  /** As over HTTP, a change counts once both copies have it and the former ones have stopped. */
  private void whenConfirmed(TokenMachine primary, Token token, String verb, Runnable then) {
    var _ =
        primary
            .keyrings()
            .add(primary.peer(), token)
            .thenAccept(
                isAtBoth -> {
                  if (isAtBoth && hasPassedRollCall(primary)) {
                    story.add(verb + " " + token.name());
                    then.run();
                  }
                });
    primary.work();
  }

  private void harm(TokenMachine machine) throws IOException {
    int kind = random.nextInt(4);
    if (kind == 0 && harmed != null) {
      calm();
      harmed = isSettled() ? null : harmed;
      story.add("calm");
    } else if (kind < 2 || (harmed != null && !harmed.equals(machine))) {
      machine.close();
      story.add("killed " + name(machine));
    } else {
      Map<Path, byte[]> old = kind == 2 ? oldData.remove(machine) : null;
      machine.replaceData(old == null ? Map.of() : old);
      harmed = machine;
      story.add((old == null ? "emptied " : "turned back ") + name(machine));
    }
  }

  private void move() throws IOException {
    Peer peer = last().peer();
    boolean atPrimary = random.nextBoolean();
    int staying = atPrimary ? peer.replica() : peer.primary();
    int coming = (staying + 1 + random.nextInt(NODES - 1)) % NODES;
    TokenMachine former = listed.get(coming);
    var next = new ArrayList<>(listed);
    boolean replaces =
        peer.livesOn(coming) && harmed == null && isSettled() && random.nextBoolean();
    if (replaces) {
      next.set(coming, newMachine(coming));
    }
    int primary = random.nextBoolean() ? staying : coming;
    if (place(
            primary,
            primary == staying ? coming : staying,
            next,
            random.nextInt(8) == 0 && harmed == null && isSettled())
        && replaces) {
      harmed = listed.get(coming);
      former.isLost |= random.nextBoolean();
      if (former.isLost) {
        former.close();
        story.add("lost " + name(former));
      }
    }
  }

  private boolean place(int primary, int replica, List<TokenMachine> byNode, boolean signsOff)
      throws IOException {
    List<CompleteCopy> complete =
        holders().stream()
            .filter(copy -> copy.identifies() && copy.keyrings().isComplete(copy.peer()))
            .map(
                copy ->
                    new CompleteCopy(
                        copy.key,
                        Math.min(copy.inStepAtMillis, copy.keyrings().placedAtMillis(copy.peer()))))
            .toList();
    List<TokenMachine> staying =
        holders().stream()
            .filter(List.of(byNode.get(primary), byNode.get(replica))::contains)
            .toList();
    if (staying.size() == 1
        && complete.size() == 1
        && !complete.getFirst().key().equals(staying.getFirst().key)) {
      return false; // As `owner place` refuses.
    }
    if (authority
        .place(
            primary,
            replica,
            keysOf(byNode),
            new OwnerChoices(false, signsOff, false, trustsEarlier, complete))
        .isEmpty()) {
      authority.forgetRefusedPlacements();
      return false;
    }
    List<TokenMachine> before = holders();
    for (TokenMachine machine : List.copyOf(byNode)) {
      listed.set(machine.node, machine);
    }
    publish();
    moves += holders().equals(before) ? 0 : 1;
    story.add(
        "placed on "
            + holders().stream().map(this::name).toList()
            + (signsOff ? ", others off" : ""));
    for (TokenMachine other : signsOff ? machines : List.<TokenMachine>of()) {
      if (!holders().contains(other)) {
        harmed = before.contains(other) ? other : harmed; // It will not be asked.
        other.close();
        other.isLost = !other.isListedIn(last());
        other.adopt(last());
      }
    }
    return true;
  }

  private void publish() throws IOException {
    Register register = authority.register();
    Map<Integer, String> keys = new HashMap<>();
    listed.forEach(machine -> keys.put(machine.node, machine.key));
    var nodes = register.nodes().stream().map(Register.Node::address).toList();
    editions.add(
        new Edition(
            new Directory(
                editions.size() + 1,
                nodes,
                register.peers(),
                keys,
                Map.of(register.peers().getFirst().id(), authority.inForce())),
            register));
    for (TokenMachine machine : listed) {
      if (!machines.contains(machine)) {
        machines.add(machine);
        machine.adopt(last());
      } else {
        machine.adopt(editions.getFirst());
      }
    }
  }

  void letTimePass(TokenMachine machine) throws IOException {
    if (machine.isLost) {
      return;
    }
    if (!machine.isRunning()) {
      letters.removeIf(letter -> letter.to.equals(machine) || letter.from.equals(machine));
      machine.start((PerfectLinks) (node, frame) -> post(machine, node, frame));
    }
    machine.tick();
    if (machine.edition().placement().names(machine.key)) {
      callRoll(machine);
    }
  }

  /** A dismissed machine answers with its farewell. */
  private void callRoll(TokenMachine copy) {
    boolean haveAllAnswered = true;
    for (TokenMachine other : machines) {
      if (copy.awaitsInRollCall(other.key) || copy.edition().placement().names(other.key)) {
        boolean isDismissed =
            !other.isListedIn(copy.edition()) && !other.isListedIn(other.edition());
        haveAllAnswered &=
            other.isRunning()
                && (isDismissed
                    ? hearFarewell(other, copy)
                    : other.edition().equals(copy.edition()));
      }
    }
    if (haveAllAnswered) {
      copy.inStepAtMillis = copy.edition().placement().signedAtMillis();
    }
  }

  private static boolean hearFarewell(TokenMachine dismissed, TokenMachine copy) {
    if (!(dismissed.keyrings().farewell(copy.key) instanceof byte[] farewell)) {
      return false;
    }
    copy.keyrings().departed(dismissed.key, farewell, () -> {});
    copy.work();
    return true;
  }

  private void post(TokenMachine from, int node, byte[] frame) {
    machines.stream()
        .filter(to -> to.node == node && to.isListedIn(from.edition()))
        .forEach(to -> letters.add(new Letter(from, to, frame)));
  }

  /** The oldest frame of any one link, which may be lost. */
  private void deliverAny() {
    if (!letters.isEmpty()) {
      Letter any = pick(letters);
      Letter first =
          letters.stream()
              .filter(each -> each.from.equals(any.from) && each.to.equals(any.to))
              .findFirst()
              .orElseThrow();
      letters.remove(first);
      if (random.nextInt(8) > 0) {
        deliver(first);
      }
    }
  }

  private static void deliver(Letter letter) {
    if (letter.to.isRunning() && letter.from.isListedIn(letter.to.edition())) {
      letter.to.keyrings().received(letter.from.node, letter.frame);
      letter.to.work();
    }
  }

  void calm() throws IOException {
    for (int round = 0; round < CALM_ROUNDS; round++) {
      calmRound();
    }
  }

  private void calmRound() throws IOException {
    for (TokenMachine machine : machines) {
      machine.adopt(last());
      letTimePass(machine);
    }
    deliverWhatWasSent();
  }

  void deliverWhatWasSent() {
    for (int left = letters.size(); left > 0; left--) {
      deliver(letters.removeFirst());
      observe();
    }
  }

  private List<String> waits() {
    return holders().stream()
        .map(
            copy ->
                copy.identifies() && !copy.keyrings().isInDoubt(copy.peer())
                    ? "current"
                    : copy.keyrings().describeWait(copy.peer()))
        .toList();
  }

  private boolean isInDoubt() {
    return holders().getFirst().keyrings().isInDoubt(last().peer());
  }

  private boolean isSettled() {
    return holders().stream()
        .allMatch(
            copy ->
                copy.edition().equals(last())
                    && copy.identifies()
                    && hasPassedRollCall(copy)
                    && copy.keyrings().isComplete(copy.peer()));
  }

  private static boolean hasPassedRollCall(TokenMachine copy) {
    return copy.inStepAtMillis == copy.edition().placement().signedAtMillis();
  }

  private TokenMachine newMachine(int node) {
    return new TokenMachine(node, folder.resolve("m" + machines.size()));
  }

  /** The primary first. */
  private List<TokenMachine> holders() {
    return last().peer().nodes().stream().map(listed::get).toList();
  }

  private Edition last() {
    return editions.getLast();
  }

  private String name(TokenMachine machine) {
    return "m" + machines.indexOf(machine);
  }

  private static List<String> keysOf(List<TokenMachine> some) {
    return some.stream().map(machine -> machine.key).toList();
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
