package org.peerlog.bench.neo4j;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Paperwork;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/**
 * Writes the consortium as CSV files for Neo4j's bulk importer, in the shape that suits a graph
 * database best. A part's paperwork becomes its properties, and an accepted substitute becomes an
 * edge from each assembly that may use it. No status is worked out in advance.
 */
final class ImportFiles {
  private static final String LISTS = "LISTS";
  private static final String FOLLOWS = "FOLLOWS";

  private final Keelworks world;
  private final PrintWriter parts;
  private final PrintWriter uses;
  private final LongArrayList components = new LongArrayList();
  private long facts;

  private ImportFiles(Keelworks world, PrintWriter parts, PrintWriter uses) {
    this.world = world;
    this.parts = parts;
    this.uses = uses;
  }

  static List<Path> in(Path folder) {
    return List.of(
        folder.resolve("members.csv"), folder.resolve("parts.csv"), folder.resolve("uses.csv"));
  }

  /** Writes the files that {@link #in} names, and returns how many facts they stand for. */
  static long write(Keelworks world, Path folder) throws IOException {
    try (var members = open(in(folder).get(0));
        var parts = open(in(folder).get(1));
        var uses = open(in(folder).get(2))) {
      members.println("number:int,name,accepted:string[],writes:int");
      parts.println(":ID,id,maker,standard,expires:int,approval:int,waiver:int,raw:boolean");
      uses.println(":START_ID,:END_ID,:TYPE");
      var files = new ImportFiles(world, parts, uses);
      for (int peer = 0; peer < world.scale().peers(); peer++) {
        String accepted = String.join(";", world.practice(peer).standards());
        members.println(peer + "," + world.peers().get(peer) + "," + accepted + ",0");
        for (int programme = 0; programme < world.scale().loadedProgrammes(); programme++) {
          world.graph().parts(peer, programme, files::write);
        }
      }
      if (members.checkError() || parts.checkError() || uses.checkError()) {
        throw new IOException("could not write Neo4j's files in " + folder);
      }
      return files.facts;
    }
  }

  private void write(long part) {
    int maker = Parts.maker(part);
    Practice practice = world.practice(maker);
    Paperwork paperwork = world.paperwork();
    String standard = paperwork.standard(part);
    String certification =
        standard == null
            ? ",,"
            : practice.certifier() == null
                ? standard + "," + paperwork.expires(part) + ","
                : approval(paperwork.expires(part));
    int waiver = practice.waivers() ? paperwork.waiverExpires(part) : Paperwork.ABSENT;
    world.graph().components(part, components);
    boolean isRaw = world.hasStandardRules() && (components.isEmpty() || SupplyGraph.isScrap(part));
    parts.println(
        String.join(
            ",",
            Long.toString(part),
            Parts.name(part),
            world.peers().get(maker),
            certification,
            waiver == Paperwork.ABSENT ? "" : Integer.toString(waiver),
            isRaw ? "true" : ""));
    facts += 1 + (standard == null ? 0 : 1) + (waiver == Paperwork.ABSENT ? 0 : 1);
    for (int i = 0; i < components.size(); i++) {
      line(part, components.getLong(i));
      line(part, world.graph().substitute(maker, components.getLong(i)));
    }
    link(part, world.ownSources().consumable(part), LISTS);
    link(part, world.ownSources().pack(part), FOLLOWS);
  }

  /** Under the standard rules, an approval counts as a certificate to the usual standard. */
  private String approval(int expires) {
    return world.hasStandardRules()
        ? Paperwork.USUAL_STANDARD + "," + expires + ","
        : ",," + expires;
  }

  private void line(long assembly, long component) {
    link(assembly, component, typeOfLine(world, Parts.maker(assembly), component));
  }

  /** {@code USES} both lists and follows its part. */
  static String typeOfLine(Keelworks world, int buyer, long component) {
    if (!world.ownSources().follows(buyer, component)) {
      return LISTS;
    }
    return world.ownSources().lists(buyer, component) ? "USES" : FOLLOWS;
  }

  private void link(long assembly, long component, String type) {
    if (component != Parts.NONE) {
      uses.println(assembly + "," + component + "," + type);
      facts++;
    }
  }

  private static PrintWriter open(Path file) throws IOException {
    return new PrintWriter(Files.newBufferedWriter(file));
  }
}
