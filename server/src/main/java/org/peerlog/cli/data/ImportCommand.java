package org.peerlog.cli.data;

import static java.net.HttpURLConnection.HTTP_CONFLICT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Values;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Relation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Save CycloneDX bills of materials, in place of the peer's earlier ones for those products.",
      "The peer's own components become part(id), and what goes into them bom(assembly, part,"
          + " supplier, quantity). Under the standard rules, suppliers that are not members are"
          + " added to outside(supplier). All files are saved together, or none."
    },
    abbreviateSynopsis = true,
    sortOptions = false)
public final class ImportCommand implements Callable<Integer> {
  private static final List<String> LINK_COLUMNS =
      List.of("assembly", "part", "supplier", "quantity");
  private static final int MOST_ATTEMPTS = 20;
  private static final int MOST_NAMES = 50;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "CycloneDX, as JSON or XML.")
  List<Path> files = List.of();

  @Option(
      names = "--supplier",
      paramLabel = "NAME=PEER",
      order = 1,
      description = "Which peer a company is. By default, 'Rivet Co.' is rivet-co.")
  Map<String, String> peersBySupplier = new LinkedHashMap<>();

  // It keeps two versions of a component apart. It is off because a part's number must be the one
  // that its maker uses. Use it if the makers' numbers include the version, or an import is refused
  // for merging two. Its gain was not measured. See journal/bugs/B33-import-merges-components.md.
  @Option(
      names = "--with-versions",
      order = 2,
      description = "Name parts NAME@VERSION, not just NAME.")
  boolean withVersions;

  // It keeps components of one name in different groups apart. It is off, and is to be used, for
  // the same reasons as --with-versions. Its gain was not measured. See
  // journal/bugs/B33-import-merges-components.md.
  @Option(names = "--with-groups", order = 2, description = "Name parts GROUP/NAME, not just NAME.")
  boolean withGroups;

  @Option(
      names = "--parts",
      paramLabel = "RELATION",
      order = 3,
      description = "Use this instead of part.")
  String partRelation = "part";

  @Option(
      names = "--links",
      paramLabel = "RELATION",
      order = 4,
      description = "Use this instead of bom.")
  String linkRelation = "bom";

  @Option(names = "--dry-run", order = 5, description = "Show the links, and save nothing.")
  boolean dryRun;

  // It saves a document that would be refused. It is off because an audit could then pass on a
  // partial bill, or another product could change. Use it after checking what the refusal names.
  // Its gain was not measured. See journal/bugs/B34-import-changes-another-product.md and
  // journal/bugs/B35-import-takes-an-incomplete-bill.md.
  @Option(
      names = "--force",
      order = 6,
      description = "Save a bill that may be incomplete, or that changes other products too.")
  boolean force;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    Program rules = NewPeer.rules(peer);
    boolean isStandard = arity(rules, linkRelation) >= 4 && arity(rules, "outside") == 1;
    // Other rules have no way to speak of a non-member, so every supplier is taken for a peer.
    Set<String> members = Set.copyOf(peer.members());
    Predicate<String> isMember = isStandard ? members::contains : _ -> true;
    var bill =
        new BillOfMaterials(
            peer.peer(), peersBySupplier, withVersions, withGroups, members, isMember);
    for (Path file : files) {
      Source document = Source.read(file);
      bill.read(document.name(), document.text());
    }
    bill.finish();
    note(
        "The document calls these bills incomplete, or reports vulnerabilities and does not call"
            + " them complete. An audit would take them for whole: %s.",
        bill.partial().stream());
    if (!bill.partial().isEmpty() && !force) {
      throw Failure.badInput("nothing was imported. Complete the bills, or use --force.");
    }
    if (!dryRun) {
      NewPeer.prepare(peer, List.of(partRelation, linkRelation));
    }
    for (int attempt = 1; ; attempt++) {
      try {
        replace(peer, rules, bill, isStandard, isMember);
        break;
      } catch (RefusedException e) {
        if (e.status() != HTTP_CONFLICT) {
          throw e;
        }
        if (attempt == MOST_ATTEMPTS) {
          throw new Failure(Exit.FAILED, "other writes kept coming in between; import it again");
        }
      }
    }
    note(
        "These suppliers are not members, so their parts will never be certified: %s. If one is a"
            + " member under another name, say so with --supplier.",
        bill.outside().stream().map(List::getFirst));
    if (bill.foreignLinks() > 0) {
      Screen.note(
          "Left out %s inside suppliers' parts: their own peers answer for those."
              .formatted(Screen.count(bill.foreignLinks(), "link")));
    }
    return Exit.OK;
  }

  /** Puts the documents' bills in place of the peer's, unless another write comes in between. */
  private void replace(
      PeerClient peer,
      Program rules,
      BillOfMaterials bill,
      boolean isStandard,
      Predicate<String> isMember)
      throws IOException {
    var stored = new StoredFacts(peer, rules);
    Map<String, Set<String>> makers = isStandard ? bill.makers() : new LinkedHashMap<>();
    // Whichever relation gets the new parts, bom has the bills of those in part.
    List<String> partRelations =
        linkRelation.equals("bom")
            ? Stream.of(partRelation, "part").distinct().toList()
            : List.of(partRelation);
    Set<String> made = stored.keysInAny(partRelations, makers.keySet());
    Map<String, List<List<String>>> bills = bill.bills(made::contains);
    makers.keySet().removeAll(made);
    // A company that has joined is not asked for as long as it is still listed in outside.
    Set<String> joined =
        stored.keysInAny(List.of("outside"), isStandard ? peer.members() : List.of());
    Predicate<String> isAsked =
        isMember.and(name -> name.equals(peer.peer()) || !joined.contains(name));
    var sharedNumbers = new SharedNumbers(stored, linkRelation, peer.peer(), isAsked);
    sharedNumbers.check(makers, bills);
    int width = isStandard ? 4 : 3;
    List<List<String>> links =
        bills.values().stream().flatMap(List::stream).map(row -> row.subList(0, width)).toList();
    List<String> parts = bill.parts().stream().map(List::getFirst).toList();
    List<String> silent = parts.stream().filter(id -> !bills.containsKey(id)).toList();
    var earlier = stored.startingWith(linkRelation, bills.keySet());
    // Beside bom, raw speaks of those bills, and other links must not change them.
    boolean hasRaw =
        isStandard
            && arity(rules, "raw") == 1
            && (linkRelation.equals("bom") || arity(rules, "bom") == 0);
    var wasRaw = stored.startingWith("raw", hasRaw ? bills.keySet() : Set.of());
    if (isStandard) {
      var others = new OtherProducts(stored, linkRelation, peer.peer(), isAsked);
      Set<String> madeAndBought = new HashSet<>(made);
      madeAndBought.retainAll(bill.boughtOutside());
      Set<String> changed = new TreeSet<>(OtherProducts.replaced(earlier, bills));
      Set<String> explained = new HashSet<>();
      bills.forEach(
          (id, lines) -> {
            boolean isFirstBill = !lines.isEmpty() && earlier.getOrDefault(id, List.of()).isEmpty();
            if (isFirstBill || (hasRaw && wasRaw.containsKey(id) != bill.raw().contains(id))) {
              explained.add(id);
            }
          });
      changed.addAll(others.inUse(explained));
      changed.addAll(others.notYetBought(madeAndBought));
      changed.removeAll(bill.products());
      Set<String> described = new HashSet<>(parts);
      described.addAll(bills.keySet());
      bill.boughtOutside().stream().filter(id -> !made.contains(id)).forEach(described::add);
      refuseUnlessForced(
          changed, others.changedWith(changed, bill.products(), described, bills.keySet()));
    }
    checkNothingExcludedStays(stored, bill.excluded(), bills, sharedNumbers::keepsBillOf);
    Set<List<String>> kept = Set.copyOf(links);
    List<List<Object>> removed =
        earlier.values().stream()
            .flatMap(List::stream)
            .filter(row -> !kept.contains(row.stream().map(Values::format).toList()))
            .toList();
    Set<String> stillUsed = new HashSet<>();
    links.stream()
        .filter(line -> sharedNumbers.keepsBillOf(line.get(2)))
        .forEach(line -> stillUsed.add(line.get(1)));
    stillUsed.addAll(parts);
    List<List<Object>> leftBehind =
        isStandard ? sharedNumbers.leftBehind(removed, stillUsed, partRelations) : List.of();
    var changes =
        new Changes().removeAll(linkRelation, removed).removeAll(linkRelation, leftBehind);
    changes.addAll(partRelation, bill.parts()).addAll(linkRelation, links);
    if (isStandard) {
      changes.addAll("outside", bill.outside());
    }
    Set<String> unexplained = new LinkedHashSet<>();
    if (hasRaw) {
      wasRaw.values().forEach(rows -> changes.removeAll("raw", rows));
      bill.raw().forEach(id -> changes.add("raw", id));
      parts.stream()
          .filter(id -> bills.getOrDefault(id, List.of()).isEmpty())
          .forEach(unexplained::add);
      unexplained.removeAll(bill.raw());
      unexplained.removeAll(stored.startingWith("raw", silent).keySet());
      unexplained.removeAll(stored.startingWith(linkRelation, silent).keySet());
    }
    if (dryRun) {
      Table.print(Screen.OUT, LINK_COLUMNS.subList(0, width), links);
    } else {
      Screen.say(
          "Imported %s and %s at %s, now at version %d."
              .formatted(
                  Screen.count(parts.size(), "part"),
                  Screen.count(links.size(), "link"),
                  peer.peer(),
                  peer.write(changes.ifVersion(stored.version()))));
    }
    note(
        "This replaces the earlier bills of: %s. They lose "
            + Screen.count(removed.size(), "line")
            + ".",
        removed.stream().map(row -> row.getFirst().toString()).distinct());
    note(
        "Nothing has these non-members' parts any more, so their bills are removed: %s.",
        leftBehind.stream().map(row -> row.getFirst().toString()).distinct());
    note(
        "The document does not say what is in these products, so their bills stay as they are: %s.",
        bill.products().stream().filter(id -> !bills.containsKey(id)));
    note(
        "These go into raw, since the document states that they contain nothing: %s.",
        bill.raw().stream().filter(_ -> hasRaw));
    note(
        "The document does not say what is in these parts of yours, so an audit will report them:"
            + " %s. Import or load a bill for each, or list it in raw if it has none.",
        unexplained.stream());
    note(
        "You make parts with these numbers too, so what is in the non-members' ones is left out:"
            + " %s.",
        bill.outsideAssemblies().stream()
            .filter(id -> made.contains(id) || bill.parts().contains(List.of(id))));
  }

  /** An assembly that is only named, or has only excluded components, keeps its stored bill. */
  private void checkNothingExcludedStays(
      StoredFacts stored,
      Map<String, Set<String>> excluded,
      Map<String, List<List<String>>> bills,
      Predicate<String> keepsBillOf)
      throws IOException {
    Set<String> lines = new TreeSet<>();
    for (var product : excluded.entrySet()) {
      List<String> level = List.of(product.getKey());
      Set<String> reached = new HashSet<>(level);
      while (!level.isEmpty() && !product.getValue().isEmpty()) {
        List<String> onlyNamed = level.stream().filter(id -> !bills.containsKey(id)).toList();
        List<List<String>> contents =
            Stream.concat(
                    stored.startingWith(linkRelation, onlyNamed).values().stream()
                        .flatMap(List::stream)
                        .map(SharedNumbers::texts)
                        .filter(line -> line.size() > 2),
                    level.stream().flatMap(id -> bills.getOrDefault(id, List.of()).stream()))
                .toList();
        contents.stream()
            .filter(line -> product.getValue().contains(line.get(1)))
            .forEach(line -> lines.add(line.get(1) + " in " + line.getFirst()));
        level =
            contents.stream()
                .filter(line -> keepsBillOf.test(line.get(2)))
                .map(line -> line.get(1))
                .filter(reached::add)
                .toList();
      }
    }
    note(
        "The document says that these components are not in its product, but bills that it does not"
            + " give have them: %s.",
        lines.stream());
    if (!lines.isEmpty() && !force) {
      throw Failure.badInput(
          "nothing was imported. Say what is in those assemblies, or that nothing is. To leave"
              + " their bills as they are, use --force.");
    }
  }

  private void refuseUnlessForced(Set<String> changed, Set<String> otherProducts) {
    if (!otherProducts.isEmpty()) {
      note(
          "These parts get another bill, or are yours and would count as bought from a non-member:"
              + " %s.",
          changed.stream());
      note(
          "That changes these too, which the documents do not describe: %s.",
          otherProducts.stream());
      if (!force) {
        throw Failure.badInput(
            "nothing was imported. If they are other parts or revisions, give them other names, as"
                + " --with-versions does. If they are to change in every product, use --force.");
      }
    }
  }

  private static void note(String template, Stream<String> names) {
    List<String> all = names.toList();
    if (!all.isEmpty()) {
      String more =
          all.size() > MOST_NAMES ? " and %d more".formatted(all.size() - MOST_NAMES) : "";
      String first = String.join(", ", all.subList(0, Math.min(MOST_NAMES, all.size())));
      Screen.note(Screen.harmless(template.formatted(first + more)));
    }
  }

  private static int arity(Program rules, String name) {
    return rules.relation(name) instanceof Relation relation ? relation.arity() : 0;
  }
}
