package org.peerlog.simulation.workload;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.peerlog.datalog.value.Type.DATE;
import static org.peerlog.datalog.value.Type.DECIMAL;
import static org.peerlog.datalog.value.Type.INT;
import static org.peerlog.datalog.value.Type.TEXT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/** Rules that nobody would write, over a few peers and so few values that most joins match. */
final class RandomPrograms implements Workload {
  static final Signature LINK = new Signature("link", List.of(INT, INT, TEXT), 0);

  final Dice dice;
  final Flaws flaws;
  final boolean hasAllKinds;
  final List<Signature> signatures = new ArrayList<>();
  private final List<String> peers;
  private final int largest;

  /** Rules that most peers share, so that recursion goes round. */
  private final List<String> common = new ArrayList<>();

  RandomPrograms(Dice dice, List<String> peers, Flaws flaws) {
    this.dice = dice;
    this.peers = peers;
    this.flaws = flaws;
    largest = dice.between(2, 5);
    signatures.add(LINK);
    signatures.add(new Signature("pair", List.of(INT, INT), 0));
    signatures.add(new Signature("item", List.of(INT), 0));
    signatures.add(new Signature("knows", List.of(TEXT), 0));
    hasAllKinds = dice.chance(0.6);
    if (hasAllKinds) {
      signatures.add(new Signature("expiry", List.of(INT, DATE), 0));
      signatures.add(new Signature("amount", List.of(DECIMAL, INT), 0));
    }
    int stratum = 1;
    for (int left = dice.between(2, 5); left > 0; left--) {
      List<Type> types =
          IntStream.range(0, dice.pick(0, 1, 1, 2, 2, 2, 2, 3, 3, 3))
              .mapToObj(column -> dice.chance(column == 0 ? 0.1 : 0.25) ? TEXT : orderedType())
              .toList();
      signatures.add(new Signature("r" + signatures.size(), types, stratum));
      stratum += dice.below(2);
    }
    for (Signature relation : derived()) {
      common.add(new RuleWriter(this).baseRule(relation));
      common.add(new RuleWriter(this).tailCall(relation));
    }
  }

  List<Signature> derived() {
    return signatures.stream().filter(relation -> relation.stratum() > 0).toList();
  }

  /** Any type but text, which here holds the names of peers. */
  Type orderedType() {
    return hasAllKinds ? dice.pick(List.of(INT, INT, INT, DATE, DECIMAL)) : INT;
  }

  Value value(Type type) {
    if (type == DATE) {
      return Dates.of("2027-01-0" + dice.between(2, 6));
    }
    if (type == DECIMAL) {
      return requireNonNull(Numeric.parse(dice.pick("-0.5", "0.25", "0.5", "1.0", "1.5", "2")));
    }
    if (type == INT) {
      return Value.of(dice.between(0, largest));
    }
    return Value.of(flaws.strangers() && dice.chance(0.02) ? GHOST : dice.pick(peers));
  }

  @Override
  public Flaws flaws() {
    return flaws;
  }

  @Override
  public List<String> peers() {
    return peers;
  }

  @Override
  public List<String> relations() {
    return signatures.stream().map(Signature::name).toList();
  }

  @Override
  public String rules(String peer) {
    List<String> lines = new ArrayList<>();
    for (Signature relation : signatures) {
      lines.add(
          isStored(relation, peer)
              ? declaration(relation)
              : new RuleWriter(this).baseRule(relation));
    }
    common.stream().filter(_ -> dice.chance(0.8)).forEach(lines::add);
    for (Signature relation : derived()) {
      for (int left = dice.pick(0, 1, 1, 2); left > 0; left--) {
        var writer = new RuleWriter(this);
        lines.add(dice.chance(0.35) ? writer.tailCall(relation) : writer.rule(relation));
      }
    }
    if (flaws.strangers()) {
      lines.add(dice.pick("", "rare(1, 2). .export rare.", "rare(1). rare(2). .export rare."));
    }
    return String.join("\n", dice.shuffled(lines));
  }

  /** A derived relation has stored facts as well at some peers, the same in all their versions. */
  private boolean isStored(Signature relation, String peer) {
    return relation.stratum() == 0 || (signatures.indexOf(relation) + peers.indexOf(peer)) % 3 != 0;
  }

  private String declaration(Signature relation) {
    List<Integer> columns = IntStream.range(0, relation.types().size()).boxed().toList();
    String text =
        columns.stream()
            .map(column -> "c" + column + ": " + relation.types().get(column))
            .collect(joining(", ", ".decl " + relation.name() + "(", ")."));
    while (columns.size() > 1 && dice.chance(0.4)) {
      text +=
          dice.shuffled(columns).stream()
              .limit(dice.between(1, 2))
              .map(column -> "c" + column)
              .collect(joining(", ", " .index " + relation.name() + "(", ")."));
    }
    return text;
  }

  @Override
  public List<Fact> facts(String peer) {
    List<Fact> facts = new ArrayList<>();
    for (Signature relation : signatures) {
      int count =
          relation.stratum() == 0
              ? dice.between(2, 4) * relation.types().size()
              : isStored(relation, peer) ? dice.pick(0, 0, 0, 2) : 0;
      Stream.generate(() -> relation.types().stream().map(this::value).toList())
          .limit(count)
          .forEach(row -> facts.add(new Fact(relation.name(), row)));
    }
    return facts;
  }

  @Override
  public String query() {
    var writer = new RuleWriter(this);
    return switch (dice.below(7)) {
      case 0 -> writer.closureQuery();
      case 1, 2 -> writer.joinQuery();
      case 3 -> writer.unionQuery();
      default -> writer.atomQuery();
    };
  }
}
