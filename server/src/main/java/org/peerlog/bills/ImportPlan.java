package org.peerlog.bills;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.peerlog.bills.Import.Part;
import org.peerlog.bills.Import.Product;
import org.peerlog.client.Check;
import org.peerlog.feed.Spelling;
import org.peerlog.language.Program;
import org.peerlog.language.StandardRelease;
import org.peerlog.memory.Fuel;
import org.peerlog.store.Snapshot;
import org.peerlog.value.Value;

/**
 * The one write that puts an import's bills in place of a peer's earlier ones.
 *
 * <p>Invariant: a document has the last word on its own product's bill. From a component's bill it
 * removes only lines that no other source gave, unless it is forced. Otherwise a shallow or old
 * document could erase the very line that makes an audit fail.
 */
public final class ImportPlan {
  /**
   * @param parts how many of the peer's own the documents have
   * @param lines all that the documents give
   */
  public record Outcome(
      Edits edits, int parts, List<Line> lines, int added, int removed, List<String> notes) {}

  /** So many new products are compared with every stored part, for a slip or a revision. */
  private static final int MOST_COMPARED = 200;

  private final Import request;
  private final Tables tables;
  private final String owner;
  private final boolean isStandard;
  private final boolean hasRaw;
  private final StoredFacts stored;
  private final Provenance provenance;
  private final NewBills given;
  private final ImportedUnits units;
  private final Set<Line> removed = new LinkedHashSet<>();
  private final Remarks remarks;
  private final Edits edits = new Edits();

  private ImportPlan(Import request, Snapshot snapshot, String owner, Set<String> members) {
    Program rules = snapshot.program();
    this.request = request;
    this.remarks = new Remarks(request.force(), request.skipped());
    this.tables = request.tables();
    this.owner = owner;
    this.isStandard = tables.areStandardIn(rules);
    this.hasRaw = tables.hasRawIn(rules);
    this.stored = new StoredFacts(snapshot, tables.links(), isStandard);
    this.provenance = new Provenance(stored, tables.hasBom() && Provenance.isDeclaredIn(rules));
    this.given = new NewBills(request, owner, members, stored, isStandard);
    this.units =
        new ImportedUnits(
            request,
            given,
            stored,
            isStandard && tables.hasBom() && StandardRelease.storesUnits(rules));
  }

  /**
   * @throws ImportRefusedException if the import could make an audit wrong
   */
  public static Outcome of(Import request, Snapshot snapshot, String owner, Set<String> members) {
    Program rules = snapshot.program();
    Tables tables = request.tables();
    if (Tables.arity(rules, tables.parts()) < 1 || Tables.arity(rules, tables.links()) < 3) {
      throw new ImportRefusedException(
          "The rules must declare %s(id: text) and %s(assembly: text, part: text, supplier: text)."
              .formatted(tables.parts(), tables.links()));
    }
    return new ImportPlan(request, snapshot, owner, members).plan();
  }

  private Outcome plan() {
    given
        .bills()
        .forEach(
            (id, bill) ->
                stored.billOf(id).stream()
                    .filter(line -> !bill.contains(line))
                    .forEach(removed::add));
    check();
    refuseObjections();
    remarks.note(
        "This replaces the earlier bills of: %s. They lose "
            + (removed.size() == 1 ? "1 line." : removed.size() + " lines."),
        assemblies(removed.stream()));
    if (isStandard) {
      removeUnusedBills();
    }
    if (isStandard && tables.hasBom()) {
      units.check(removed, remarks); // Only now is it known which lines stay.
      refuseObjections();
    }
    List<Line> added = editBills();
    if (request.dryRun()) {
      remarks.note("These lines would be removed: %s.", removed);
      remarks.note("These lines would be added: %s.", added);
    }
    units.update(removed, edits);
    editLists();
    listProducts();
    provenance.update(
        given.products(), given.bills(), given.givers(), removed, request.force(), edits);
    noteWhatStays();
    return new Outcome(
        edits,
        given.own().size(),
        given.lines().toList(),
        added.size(),
        removed.size(),
        Stream.concat(remarks.objections().stream(), remarks.notes().stream()).toList());
  }

  private void refuseObjections() {
    if (!remarks.missingOptions().isEmpty()) {
      throw new ImportRefusedException(
          String.join("\n", remarks.objections())
              + "\nTo import it as it is, use "
              + remarks.missingOptions()
              + ".");
    }
  }

  private void check() {
    if (isStandard) {
      SharedNumbers.check(given, stored, owner);
      OtherProducts.check(given, stored, hasRaw, remarks);
    }
    if (isStandard && tables.hasBom()) {
      remarks.object(
          "The documents leave out these lines of their components' bills, which came from"
              + " elsewhere: %s. Add them, or import the component's own document first."
              + (provenance.isRecorded()
                  ? ""
                  : " These rules do not record what an import gave; `peerlog rules upgrade` mends"
                      + " that."),
          removed.stream()
              .filter(line -> !given.products().contains(line.assembly()) && !isOnlyOurs(line))
              .map(line -> "%s (%s)".formatted(line, otherSources(line)))
              .toList());
    }
    remarks.object(
        "The documents say that nothing is in these products, which have bills: %s.",
        assemblies(
            removed.stream()
                .filter(line -> given.products().contains(line.assembly()))
                .filter(line -> given.billAfter(line.assembly()).isEmpty())));
    remarks.object(
        Check.ASSEMBLIES,
        "These would be new products, and an audit by the stored number would still be of the old"
            + " bill: %s.",
        renamedProducts());
    remarks.object(
        Check.EXCLUDED,
        "The document says that these components are not in its product, but bills that it does not"
            + " give have them: %s. Say what is in those assemblies, or that nothing is.",
        request.products().stream()
            .flatMap(product -> excludedButKept(product).stream())
            .collect(toCollection(TreeSet::new)));
  }

  /** The new products that are a stored one with a group, a version or another spelling. */
  private Set<String> renamedProducts() {
    Set<String> found = new TreeSet<>();
    BiConsumer<Product, String> compare =
        (product, known) -> {
          if (!given.own().contains(known) && !stored.billOf(known).isEmpty()) {
            found.add("%s beside %s".formatted(product.id(), known));
          }
        };
    Map<String, List<Product>> bySkeleton =
        request.products().stream()
            .filter(each -> !given.isListed(each.id()) && stored.billOf(each.id()).isEmpty())
            .collect(groupingBy(each -> Spelling.skeleton(each.name())));
    bySkeleton.values().forEach(all -> all.forEach(each -> compare.accept(each, each.name())));
    if (!bySkeleton.isEmpty()) {
      List<Product> first =
          bySkeleton.values().stream().flatMap(List::stream).limit(MOST_COMPARED).toList();
      stored.forEachKey(
          tables.parts(),
          known -> {
            bySkeleton
                .getOrDefault(Spelling.skeleton(known), List.of())
                .forEach(product -> compare.accept(product, known));
            first.stream()
                .filter(product -> Spelling.isOneSlipApart(product.name(), known))
                .forEach(product -> compare.accept(product, known));
          });
    }
    return found;
  }

  private boolean isOnlyOurs(Line line) {
    return given.products().containsAll(provenance.sourcesOf(line));
  }

  private String otherSources(Line line) {
    return Remarks.list(
        provenance.sourcesOf(line).stream()
            .filter(source -> !given.products().contains(source))
            .map(
                source ->
                    source.equals(Provenance.OTHER_SOURCE)
                        ? "no recorded document"
                        : "the document of " + source)
            .toList());
  }

  /** An assembly that is only named, or has only excluded components, keeps its stored bill. */
  private Set<String> excludedButKept(Product product) {
    Set<String> found = new HashSet<>();
    if (product.excluded().isEmpty()) {
      return found;
    }
    Set<String> held = new HashSet<>();
    for (Part part : product.parts()) {
      Stream.ofNullable(part.bill()).flatMap(List::stream).forEach(line -> held.add(line.part()));
    }
    Set<String> reached = new HashSet<>(Set.of(product.id()));
    var next = new ArrayDeque<>(reached);
    while (next.poll() instanceof String id) {
      for (Line line : given.billAfter(id)) {
        Fuel.spend(2, 0);
        if (product.excluded().contains(line.part())
            && !(given.gives(id) && held.contains(line.part()))) {
          found.add(line.part() + " in " + id);
        }
        if (given.leadsToBillHere(line) && reached.add(line.part())) {
          next.add(line.part());
        }
      }
    }
    return found;
  }

  /**
   * Removes the bills that only the removed lines led to. A non-member's would be taken over by the
   * next part with its number, and one of the peer's own would pass for a product.
   */
  private void removeUnusedBills() {
    Set<String> used = new HashSet<>(given.own());
    given.lines().filter(given::leadsToBillHere).forEach(line -> used.add(line.part()));
    Map<String, List<Line>> unused = new LinkedHashMap<>();
    var next = new ArrayDeque<>(removed);
    while (next.poll() instanceof Line line) {
      String id = line.part();
      if (!used.contains(id) && !unused.containsKey(id) && goesWithItsLastUse(line)) {
        unused.put(id, stored.billOf(id));
        next.addAll(stored.billOf(id));
      }
    }
    // Bills may buy each other, so what stays is found from the lines that stay.
    unused.keySet().stream()
        .flatMap(id -> stored.usesOf(id).stream())
        .filter(line -> !removed.contains(line) && !unused.containsKey(line.assembly()))
        .forEach(next::add);
    while (next.poll() instanceof Line line) {
      if (given.leadsToBillHere(line) && unused.remove(line.part()) instanceof List<Line> bill) {
        next.addAll(bill);
      }
    }
    unused.values().forEach(removed::addAll);
    remarks.note(
        "Nothing has these parts any more, so their bills are removed: %s.", unused.keySet());
  }

  private boolean goesWithItsLastUse(Line use) {
    List<Line> bill = stored.billOf(use.part());
    return !bill.isEmpty()
        && (use.supplier().equals(owner)
            ? bill.stream().allMatch(this::isOnlyOurs) && !stored.lists("product", use.part())
            : given.isOutside(use.supplier()) && !given.isListed(use.part()));
  }

  /** Returns the lines that are new. */
  private List<Line> editBills() {
    for (String id : assemblies(removed.stream())) {
      stored.rows(tables.links(), 0, id).stream()
          .filter(row -> removed.contains(stored.line(row)))
          .forEach(row -> edits.remove(tables.links(), row));
    }
    Set<Line> before =
        given.bills().keySet().stream().flatMap(id -> stored.billOf(id).stream()).collect(toSet());
    List<Line> added = given.lines().filter(line -> !before.contains(line)).toList();
    for (Line line : added) {
      edits.add(tables.links(), Arrays.copyOf(Edits.row(line), isStandard ? 4 : 3));
    }
    return added;
  }

  private void editLists() {
    given.own().forEach(id -> list(tables.parts(), id));
    Set<String> nonMembers = new LinkedHashSet<>();
    given.nonMembersByNumber().values().forEach(nonMembers::addAll);
    nonMembers.forEach(name -> list("outside", name));
    remarks.note(
        "These suppliers are not members, so their parts will never be certified: %s. If one is a"
            + " member under another name, say so with --supplier.",
        nonMembers);
    for (String id : hasRaw ? given.bills().keySet() : Set.<String>of()) {
      if (given.isRaw(id)) {
        list("raw", id);
      } else if (stored.lists("raw", id)) {
        edits.remove("raw", Value.of(id));
      }
    }
  }

  /** Where the peer lists its products, an audit of all of them would pass over one that is not. */
  private void listProducts() {
    if (!isStandard || !tables.hasBom() || !stored.listsAny("product")) {
      return;
    }
    Set<String> used =
        given.lines().filter(given::leadsToBillHere).map(Line::part).collect(toSet());
    List<String> unlisted =
        given.products().stream()
            .filter(id -> !used.contains(id) && !stored.lists("product", id))
            .filter(
                id ->
                    stored.usesOf(id).stream()
                        .noneMatch(line -> given.leadsToBillHere(line) && !removed.contains(line)))
            .toList();
    unlisted.forEach(id -> list("product", id));
    remarks.note("These go into product: %s.", unlisted);
  }

  private void list(String relation, String key) {
    if (!stored.lists(relation, key)) {
      edits.add(relation, Value.of(key));
    }
  }

  private void noteWhatStays() {
    remarks.note(
        "The document does not say what is in these products, so their bills stay as they are: %s.",
        given.products().stream().filter(id -> !given.gives(id)).toList());
    remarks.note(
        "The document lists nothing in these components, so they keep their stored bills: %s.",
        given.notEmptied().stream().filter(id -> !given.gives(id)).toList());
    if (hasRaw) {
      remarks.note(
          "These go into raw, since the document states that they contain nothing: %s.",
          given.own().stream().filter(given::isRaw).toList());
      remarks.note(
          "The document does not say what is in these parts of yours, so an audit will report them:"
              + " %s. Import or load a bill for each, or list it in raw if it has none.",
          given.own().stream()
              .filter(id -> !given.gives(id) && stored.billOf(id).isEmpty())
              .filter(id -> !stored.lists("raw", id))
              .toList());
    }
    remarks.note(
        "You make parts with these numbers too, so what is in the non-members' ones is left out:"
            + " %s.",
        given.namesakes());
  }

  private static Set<String> assemblies(Stream<Line> lines) {
    return lines.map(Line::assembly).collect(toCollection(LinkedHashSet::new));
  }
}
