package org.peerlog.cli.data;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Add CycloneDX bills of materials to a peer's facts.",
      "The peer's own components become part(id), and what goes into them bom(assembly, part,"
          + " supplier, quantity). Under the standard rules, suppliers that are not members are"
          + " added to outside(supplier). All files are saved together, or none."
    },
    abbreviateSynopsis = true,
    sortOptions = false)
public final class ImportCommand implements Callable<Integer> {
  private static final List<String> LINK_COLUMNS =
      List.of("assembly", "part", "supplier", "quantity");

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "CycloneDX, as JSON or XML.")
  List<Path> files = List.of();

  @Option(
      names = "--supplier",
      paramLabel = "NAME=PEER",
      order = 1,
      description = "Which peer a company is. By default, 'Rivet Co.' is rivet-co.")
  Map<String, String> peersBySupplier = new LinkedHashMap<>();

  @Option(
      names = "--with-versions",
      order = 2,
      description = "Name parts NAME@VERSION, not just NAME.")
  boolean withVersions;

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

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    Map<String, Integer> arities = arities(peer);
    boolean isStandard =
        arities.getOrDefault(linkRelation, 0) == LINK_COLUMNS.size()
            && arities.getOrDefault("outside", 0) == 1;
    // Other rules have no way to speak of a non-member, so every supplier is taken for a peer.
    Predicate<String> isMember = isStandard ? Set.copyOf(peer.members())::contains : _ -> true;
    var bill = new BillOfMaterials(peer.peer(), peersBySupplier, withVersions, isMember);
    for (Path file : files) {
      Source document = Source.read(file);
      bill.read(document.name(), document.text());
    }
    List<List<String>> links = isStandard ? bill.linksWithQuantities() : List.copyOf(bill.links());
    if (dryRun) {
      Table.print(Screen.OUT, LINK_COLUMNS.subList(0, isStandard ? 4 : 3), links);
    } else {
      NewPeer.prepare(peer, List.of(partRelation, linkRelation));
      var changes = new Changes().addAll(partRelation, bill.parts()).addAll(linkRelation, links);
      long version = peer.write(isStandard ? changes.addAll("outside", bill.outside()) : changes);
      Screen.say(
          "Imported %s and %s at %s, now at version %d."
              .formatted(
                  Screen.count(bill.parts().size(), "part"),
                  Screen.count(bill.links().size(), "link"),
                  peer.peer(),
                  version));
    }
    if (!bill.outside().isEmpty()) {
      Screen.note(
          Screen.harmless(
              "These suppliers are not members, so their parts will never be certified: %s. If one is a member under another name, say so with --supplier."
                  .formatted(
                      String.join(", ", bill.outside().stream().map(List::getFirst).toList()))));
    }
    if (bill.foreignLinks() > 0) {
      Screen.note(
          "Left out %s inside suppliers' parts: their own peers answer for those."
              .formatted(Screen.count(bill.foreignLinks(), "link")));
    }
    return Exit.OK;
  }

  /** Of the peer's relations. A new peer is about to get the standard ones. */
  private static Map<String, Integer> arities(PeerClient peer) throws IOException {
    if (NewPeer.isNew(peer)) {
      return Map.of("bom", LINK_COLUMNS.size(), "outside", 1);
    }
    return peer.get("/relations")
        .path("relations")
        .valueStream()
        .collect(
            Collectors.toMap(
                each -> each.path("name").asText(), each -> each.path("arity").asInt()));
  }
}
