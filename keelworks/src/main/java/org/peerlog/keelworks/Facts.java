package org.peerlog.keelworks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/** Streams one relation of one peer as CSV, with no row repeated and in no useful order. */
public final class Facts {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_ROW_BYTES = 128;

  private final Keelworks world;
  private final SupplyGraph graph;
  private final int peer;
  private final OutputStream out;
  private final byte[] buffer = new byte[BUFFER_BYTES + MAX_ROW_BYTES];
  private final LongArrayList components = new LongArrayList();
  private int length;
  private long rows;

  private Facts(Keelworks world, int peer, OutputStream out) {
    this.world = world;
    this.graph = world.graph();
    this.peer = peer;
    this.out = out;
  }

  /** The stored relations that a peer loads. */
  public static List<Relation> relations(Keelworks world, int peer) {
    return Arrays.stream(Relation.values())
        .filter(relation -> relation.isLoadedAt(world, peer))
        .toList();
  }

  /** Writes the header and the rows, and returns the number of rows. */
  public static long write(Keelworks world, int peer, Relation relation, OutputStream out)
      throws IOException {
    boolean hasQuantity = relation == Relation.BOM && world.hasStandardRules();
    out.write((relation.header() + (hasQuantity ? ",quantity\n" : "\n")).getBytes(US_ASCII));
    var facts = new Facts(world, peer, out);
    try {
      for (int programme = 0; programme < world.scale().loadedProgrammes(); programme++) {
        facts.generate(relation, programme);
      }
      facts.flush();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return facts.rows;
  }

  private void generate(Relation relation, int programme) {
    switch (relation) {
      case PART -> graph.parts(peer, programme, part -> part(part).end());
      case PRODUCT -> {
        if (peer == SupplyGraph.PRODUCT_MAKER && programme == 0) {
          graph.products(part -> part(part).end());
        }
      }
      case BOM -> graph.parts(peer, programme, part -> bill(part, false));
      case ROUTING -> graph.parts(peer, programme, part -> bill(part, true));
      case SUBSTITUTE -> graph.parts(peer, programme, substitutes());
      case SOLD -> graph.sales(peer, programme, (part, buyer) -> part(part).peer(buyer).end());
      case CERTIFICATE -> graph.parts(peer, programme, this::certificate);
      case RAW -> graph.parts(peer, programme, this::raw);
      case WAIVER, CONCESSION -> graph.parts(peer, programme, this::waiver);
      case SEALED ->
          graph.parts(peer, programme, marked(part -> world.ownSources().isSealed(peer, part)));
      case KIT ->
          graph.parts(peer, programme, marked(part -> world.ownSources().isKit(peer, part)));
      case CONSUMABLE ->
          graph.parts(peer, programme, part -> link(part, world.ownSources().consumable(part)));
      case PACK -> graph.parts(peer, programme, part -> link(part, world.ownSources().pack(part)));
      case APPROVAL -> {
        for (int client = 0; client < world.scale().peers(); client++) {
          if (client != peer && world.certifier(client) == peer) {
            graph.parts(client, programme, this::approval);
          }
        }
      }
    }
  }

  private void bill(long assembly, boolean routing) {
    graph.components(assembly, components);
    if (!world.keepsSubstitutesApart(peer)) {
      graph.addSubstitutes(peer, components);
    }
    for (int i = 0; i < components.size(); i++) {
      long component = components.getLong(i);
      boolean routed = world.practice(peer).routing() && Parts.maker(component) == peer;
      if (routed && routing) {
        part(assembly).part(component).end();
      } else if (!routed && !routing) {
        part(assembly).part(component).peer(Parts.maker(component));
        (world.hasStandardRules() ? text("1") : this).end();
      }
    }
  }

  private LongConsumer substitutes() {
    var listed = new LongOpenHashSet();
    return assembly -> {
      graph.components(assembly, components);
      for (int i = 0; i < components.size(); i++) {
        long component = components.getLong(i);
        long other = graph.substitute(peer, component);
        if (other != Parts.NONE && listed.add(component)) {
          part(component).part(other).peer(Parts.maker(other)).end();
        }
      }
    };
  }

  private LongConsumer marked(LongPredicate isMarked) {
    var listed = new LongOpenHashSet();
    return assembly -> {
      graph.components(assembly, components);
      graph.addSubstitutes(peer, components);
      for (int i = 0; i < components.size(); i++) {
        if (isMarked.test(components.getLong(i)) && listed.add(components.getLong(i))) {
          part(components.getLong(i)).end();
        }
      }
    };
  }

  private void link(long assembly, long part) {
    if (part != Parts.NONE) {
      part(assembly).part(part).peer(Parts.maker(part)).end();
    }
  }

  private void raw(long part) {
    graph.components(part, components);
    if (components.isEmpty() || SupplyGraph.isScrap(part)) {
      part(part).end();
    }
  }

  private void certificate(long part) {
    String standard = world.paperwork().standard(part);
    if (standard != null) {
      part(part).text(standard).date(world.paperwork().expires(part)).end();
    }
  }

  private void approval(long part) {
    if (world.paperwork().standard(part) != null) {
      part(part).date(world.paperwork().expires(part)).end();
    }
  }

  private void waiver(long part) {
    int expires = world.paperwork().waiverExpires(part);
    if (expires != Paperwork.ABSENT) {
      part(part).date(expires).end();
    }
  }

  private Facts part(long part) {
    Parts.writeName(part, buffer, length);
    length += Parts.NAME_LENGTH;
    buffer[length++] = ',';
    return this;
  }

  private Facts peer(int number) {
    return text(world.peers().get(number));
  }

  private Facts date(int date) {
    return text(world.hasStandardRules() ? Paperwork.iso(date) : Integer.toString(date));
  }

  private Facts text(String ascii) {
    for (int i = 0; i < ascii.length(); i++) {
      buffer[length++] = (byte) ascii.charAt(i);
    }
    buffer[length++] = ',';
    return this;
  }

  private void end() {
    buffer[length - 1] = '\n';
    rows++;
    if (length >= BUFFER_BYTES) {
      flush();
    }
  }

  private void flush() {
    try {
      out.write(buffer, 0, length);
      length = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
