package org.peerlog.supply.bills;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.bills.Import.Product;
import org.peerlog.supply.rules.StandardRelease;

/** The one write that puts an import's documents in place of a peer's earlier ones. */
public final class ImportPlan {
  /**
   * @param parts how many of the peer's own the documents have
   * @param lines all that the documents give
   */
  public record Outcome(int parts, List<Line> lines, int added, long removed, Remarks remarks) {}

  /**
   * @param maySeeStoredValues false for a loader's token, which may write but not read
   */
  public record Importer(String owner, Set<String> members, boolean maySeeStoredValues) {}

  private final Import request;
  private final Tables tables;
  private final String owner;
  private final Program rules;
  private final boolean isStandard;
  private final StoredFacts stored;
  private final Provenance provenance;
  private final NewBills given;
  private final LineChanges lines;
  private final RawParts raw;
  private final Remarks remarks;
  private final Edits edits;

  private ImportPlan(Import request, Importer importer, Snapshot snapshot, Edits edits) {
    this.rules = snapshot.program();
    this.request = request;
    this.edits = edits;
    this.remarks = new Remarks(request.force(), request.skipped(), importer.maySeeStoredValues);
    this.tables = request.tables();
    this.owner = importer.owner;
    this.isStandard = tables.areStandardIn(rules);
    this.stored = new StoredFacts(snapshot, tables);
    this.provenance =
        new Provenance(stored, edits, tables.hasBom() && Provenance.isDeclaredIn(rules));
    this.given = new NewBills(request, owner, importer.members, stored, provenance, isStandard);
    this.lines = new LineChanges(given, stored, provenance);
    this.raw = new RawParts(given, lines, stored, provenance, edits);
  }

  /**
   * The edits are made even if the outcome has objections, so that the gate can add its own.
   *
   * @throws ImportRefusedException for what no option overrides
   */
  public static Outcome of(Import request, Importer importer, Snapshot snapshot, Edits edits) {
    Program rules = snapshot.program();
    Tables tables = request.tables();
    if (Tables.arity(rules, tables.parts()) < 1 || Tables.arity(rules, tables.links()) < 3) {
      throw new ImportRefusedException(
          "The rules must declare %s(id: text) and %s(assembly: text, part: text, supplier: text)."
              .formatted(tables.parts(), tables.links()));
    }
    return new ImportPlan(request, importer, snapshot, edits).plan();
  }

  private Outcome plan() {
    long replaced = lines.replaced().count();
    remarks.note(
        "This replaces the earlier bills of: %s. They lose "
            + (replaced == 1 ? "1 line." : replaced + " lines."),
        lines.shortened());
    remarks.note(
        "Nothing has these parts any more, so their bills are removed: %s.",
        lines.dropped().stream().map(remarks::quote));
    List<Line> added = editBills();
    if (request.dryRun()) {
      remarks.note("These lines would be removed: %s.", lines.removed().map(remarks::quote));
      remarks.note("These lines would be added: %s.", added);
    }
    if (isStandard && tables.hasBom()) {
      new ImportedUnits(request, given, lines, stored)
          .update(StandardRelease.storesUnits(rules), edits, remarks);
    }
    editLists();
    listProducts();
    lines.recordSources();
    noteWhatStays();
    if (tables.hasRawIn(rules)) {
      raw.update(request, remarks);
    }
    check();
    return new Outcome(
        given.own().size(), given.lines().toList(), added.size(), lines.removed().count(), remarks);
  }

  private void check() {
    var setbacks = new Setbacks(request, lines, stored, provenance);
    setbacks.checkEditions(remarks);
    setbacks.checkLengths(remarks);
    if (isStandard) {
      new SharedNumbers(given, lines, stored, provenance, owner, remarks).check();
      new OtherProducts(given, lines, stored).check(raw, remarks);
    }
    if (isStandard && tables.hasBom()) {
      remarks.object(
          "The documents leave out these lines, which came from"
              + " elsewhere: %s. Add them, or take them out of that source first."
              + (provenance.isRecorded()
                  ? ""
                  : " These rules do not record what an import gave; `peerlog rules upgrade` mends"
                      + " that."),
          lines.overruled().map(this::withItsOtherSources));
    }
    remarks.object(
        "The documents say that nothing is in these products, which have bills: %s.",
        lines.shortened().stream()
            .filter(id -> given.products().contains(id) && !lines.hasBillAfter(id)));
    remarks.object(
        Check.INCOMPLETE,
        "These components have documents of their own, and an audit would take the few lines given"
            + " here for their whole bills: %s. Import those documents first.",
        request
            .parts()
            .filter(part -> part.isIncomplete() && part.bill() != null)
            .map(Import.Part::id)
            .distinct()
            .filter(
                id ->
                    !given.giversOf(id).contains(id)
                        && stored.billOf(id).allMatch(given::isOnlyOurs)));
    remarks.object(
        Check.INCOMPLETE,
        "The documents call the contents of these parts incomplete or unknown, and an audit would"
            + " read the bills that only their earlier revisions gave: %s. Say what is in them.",
        request
            .parts()
            .filter(part -> part.isIncomplete() && !given.gives(part.id()))
            .map(Import.Part::id)
            .distinct()
            .filter(id -> stored.hasBill(id) && stored.billOf(id).allMatch(given::isOnlyOurs)));
    new NewNumbers(request, given, stored, remarks).check();
    new UnknownMakers(request, given, lines, stored, provenance)
        .update(tables.hasRawIn(rules) ? raw : null, remarks);
    Set<String> everReached = new ChargedNames();
    remarks.object(
        Check.EXCLUDED,
        "The document says that these components are not in its product, but bills that it does not"
            + " give have them: %s. Say what is in those assemblies, or that nothing is.",
        request.products().stream()
            .filter(product -> !product.excluded().isEmpty())
            .flatMap(product -> excludedButKept(product, everReached).stream()));
  }

  private String withItsOtherSources(Line line) {
    if (!remarks.maySeeStoredValues()) {
      return "a line in " + line.assembly();
    }
    Stream<String> sources =
        provenance.sourcesOf(line).stream()
            .filter(source -> !given.products().contains(source))
            .map(
                source ->
                    source.equals(Provenance.FILES)
                        ? "no recorded document"
                        : "the document of " + source);
    return "%s (%s)".formatted(line, Remarks.list(sources));
  }

  /**
   * An assembly that is only named, or has only excluded components, keeps its stored bill.
   *
   * @param everReached pays once for the names that the products' walks hold in turn
   */
  private Set<String> excludedButKept(Product product, Set<String> everReached) {
    Set<String> held =
        product.parts().stream()
            .flatMap(part -> Stream.ofNullable(part.bill()))
            .flatMap(List::stream)
            .map(Line::part)
            .collect(toSet());
    Set<String> found = new ChargedNames();
    Set<String> reached = new HashSet<>(Set.of(product.id()));
    var next = new ArrayDeque<>(reached);
    while (next.poll() instanceof String id) {
      given
          .billAfter(id)
          .forEach(
              line -> {
                if (product.excluded().contains(line.part())
                    && !(given.gives(id) && held.contains(line.part()))) {
                  found.add(line.part() + " in " + (held.contains(id) ? id : remarks.quote(id)));
                }
                if (given.leadsToBillHere(line) && reached.add(line.part())) {
                  everReached.add(line.part());
                  next.add(line.part());
                }
              });
    }
    return found;
  }

  /** Returns the lines that are new. */
  private List<Line> editBills() {
    Stream.concat(lines.shortened().stream(), lines.dropped().stream())
        .flatMap(id -> stored.rows(tables.links(), Value.of(id)))
        .filter(row -> !lines.stays(stored.line(row)))
        .forEach(row -> edits.remove(tables.links(), row));
    List<Line> added = given.lines().filter(line -> !stored.has(line)).toList();
    added.forEach(line -> edits.add(tables.links(), stored.row(line)));
    return added;
  }

  private void editLists() {
    given.own().forEach(id -> list(tables.parts(), id));
    given.nonMembers().forEach(name -> list("outside", name));
    remarks.note(
        "These suppliers are not members, so their parts will never be certified: %s. If one is a"
            + " member under another name, say so with --supplier.",
        given.nonMembers());
  }

  /**
   * Where the peer lists its products, an audit of all of them would pass over one that is not. An
   * empty list stands for all of them, and stays empty.
   */
  private void listProducts() {
    given
        .products()
        .forEach(
            id ->
                provenance.set(
                    id,
                    Provenance.DESCRIBED,
                    id,
                    given.bills().getOrDefault(id, Set.of()).isEmpty()
                        || !given.giversOf(id).contains(id)));
    if (isStandard
        && tables.hasBom()
        && Tables.arity(rules, "product") == 1
        && !stored.isEmpty("product")) {
      remarks.note(
          "These go into product: %s.",
          given.products().stream().filter(id -> !stored.lists("product", id)));
      given.products().forEach(id -> list("product", id));
    }
  }

  private void list(String relation, String key) {
    if (!stored.lists(relation, key)) {
      edits.add(relation, Value.of(key));
      provenance.setFromFiles(relation, key, false);
    }
  }

  private void noteWhatStays() {
    remarks.note(
        "The document does not say what is in these products, so their bills stay as they are: %s.",
        given.products().stream().filter(id -> !given.gives(id)));
    remarks.note(
        "The document lists nothing in these components, so they keep their stored bills: %s.",
        given.notEmptied().stream().filter(id -> !given.gives(id)));
  }
}
