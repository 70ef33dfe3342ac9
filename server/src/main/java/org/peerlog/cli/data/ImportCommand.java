package org.peerlog.cli.data;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
          + " supplier). All files are saved together, or none."
    },
    abbreviateSynopsis = true,
    sortOptions = false)
public final class ImportCommand implements Callable<Integer> {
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
    var bill = new BillOfMaterials(peer.peer(), peersBySupplier, withVersions);
    for (Path file : files) {
      Source document = Source.read(file);
      bill.read(document.name(), document.text());
    }
    if (dryRun) {
      Table.print(Screen.OUT, List.of("assembly", "part", "supplier"), List.copyOf(bill.links()));
    } else {
      long version =
          peer.write(
              new Changes().addAll(partRelation, bill.parts()).addAll(linkRelation, bill.links()));
      Screen.say(
          "Imported %s and %s at %s, now at version %d."
              .formatted(
                  Screen.count(bill.parts().size(), "part"),
                  Screen.count(bill.links().size(), "link"),
                  peer.peer(),
                  version));
    }
    if (bill.foreignLinks() > 0) {
      Screen.note(
          "Left out %s inside suppliers' parts: their own peers answer for those."
              .formatted(Screen.count(bill.foreignLinks(), "link")));
    }
    return Exit.OK;
  }
}
