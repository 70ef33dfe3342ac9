package org.peerlog.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Paperwork;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.Writes;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/** What the members' rules say about one part, with some of the amendments in force. */
final class Consortium {
  private final Keelworks world;
  private final SupplyGraph graph;
  private final Writes writes;
  private final Predicate<Writes.Amendment> inForce;

  Consortium(Keelworks world, Writes writes, Predicate<Writes.Amendment> inForce) {
    this.world = world;
    this.graph = world.graph();
    this.writes = writes;
    this.inForce = inForce;
  }

  /** One step of a search. */
  interface Step {
    /** Fills the list with a part's neighbours; returns how many facts not yet counted say so. */
    int from(long part, LongList into);
  }

  /** To a part's components and their accepted substitutes. */
  Step upstream() {
    var substitutions = new LongOpenHashSet();
    return (part, into) -> {
      graph.components(part, into);
      Writes.Amendment amendment = writes.of(part);
      if (amendment != null && inForce(amendment)) {
        switch (amendment.change()) {
          case ADD_COMPONENT -> into.add(amendment.component());
          case REMOVE_COMPONENT -> into.rem(amendment.component());
          case CERTIFICATE -> {}
        }
      }
      int maker = Parts.maker(part);
      int bill = into.size();
      int facts = bill;
      for (int i = 0; i < bill; i++) {
        long substitute = graph.substitute(maker, into.getLong(i));
        if (substitute != Parts.NONE && !world.keepsSubstitutesApart(maker)) {
          facts += into.contains(substitute) ? 0 : 1; // It is one more line of this bill.
          into.add(substitute);
        } else if (substitute != Parts.NONE) {
          into.add(substitute);
          facts += substitutions.add(substitute * world.scale().peers() + maker) ? 1 : 0;
        }
      }
      return facts;
    };
  }

  /** What {@code source} gives for these parts. */
  Reach sources(LongSet seeds) {
    Step bills = upstream();
    if (!world.hasOwnSources()) {
      return Reach.from(seeds, bills, this);
    }
    var listed = new LongOpenHashSet();
    var lines = new LongArrayList();
    Step following =
        (part, into) -> {
          int facts = bills.from(part, into);
          lines.clear();
          lines.addAll(into);
          world.ownSources().keepListed(part, lines);
          lines.forEach(listed::add);
          world.ownSources().keepFollowed(part, into);
          return facts;
        };
    Reach followed = Reach.from(seeds, following, this);
    long onlyListed =
        listed
            .longStream()
            .filter(part -> !followed.parts().contains(part))
            .map(this::records)
            .sum();
    return new Reach(listed, followed.facts() + onlyListed, followed.hops());
  }

  /** To the assemblies that use a part, or accept it as a substitute. */
  Step downstream() {
    return (part, into) -> {
      into.clear();
      into.addAll(graph.users(part));
      into.removeIf((long user) -> hasRemoved(user, part));
      for (Writes.Amendment amendment : writes.adding(part)) {
        if (inForce(amendment)) {
          into.add(amendment.part());
        }
      }
      var substituting = new BitSet();
      long original = graph.standsInFor(part);
      for (long user : original == Parts.NONE ? new LongArrayList() : graph.users(original)) {
        if (graph.substitute(Parts.maker(user), original) == part) {
          into.add(user);
          substituting.set(Parts.maker(user));
        }
      }
      var buyers = new BitSet();
      into.forEach(user -> buyers.set(Parts.maker(user)));
      buyers.clear(Parts.maker(part));
      return into.size() + substituting.cardinality() + buyers.cardinality();
    };
  }

  boolean certified(long part) {
    return hasCertificateAcceptedBy(Parts.maker(part), part) || waivedUntil(part) >= Practice.TODAY;
  }

  /** What {@code status} says of a part. Every part is listed, and bought from a member. */
  String status(long part) {
    if (certified(part)) {
      return "certified";
    }
    if (!world.hasStandardRules()) {
      return "uncertified";
    }
    String standard = standard(part);
    if (standard == null) {
      return "no certificate";
    }
    return world.practice(Parts.maker(part)).standards().contains(standard)
        ? "expired on " + Paperwork.iso(expires(part))
        : "standard not accepted: " + standard;
  }

  /** Whether the upstream form passes a part, when it is asked at this origin. */
  boolean passes(long part, int origin) {
    return certified(part)
        && (hasCertificateAcceptedBy(origin, part) || waivedUntil(part) >= Practice.TODAY);
  }

  /** The upstream form's columns from {@code Status} to {@code Result}. */
  List<String> judgement(long part, int origin) {
    String standard = standard(part);
    int expires = expires(part);
    boolean passes = passes(part, origin);
    if (waivedUntil(part) >= Practice.TODAY
        && !(hasCertificateAcceptedBy(origin, part) && expires > waivedUntil(part))) {
      standard = Paperwork.USUAL_STANDARD;
      expires = waivedUntil(part);
    }
    var components = new LongArrayList();
    upstream().from(part, components);
    return List.of(
        passes || !certified(part)
            ? status(part)
            : "standard not accepted by " + world.peers().get(origin) + ": " + standard,
        standard == null ? "" : standard,
        standard == null ? "" : Paperwork.iso(expires),
        components.isEmpty() ? "raw" : "bill",
        passes ? "pass" : "finding");
  }

  private boolean hasCertificateAcceptedBy(int peer, long part) {
    return standard(part) instanceof String standard
        && world.practice(peer).standards().contains(standard)
        && expires(part) >= Practice.TODAY;
  }

  /** A certifier's approval counts as a certificate to the usual standard. */
  private @Nullable String standard(long part) {
    String standard = world.paperwork().standard(part);
    return standard != null && asksCertifier(part) ? Paperwork.USUAL_STANDARD : standard;
  }

  private int waivedUntil(long part) {
    return world.practice(Parts.maker(part)).waivers()
        ? world.paperwork().waiverExpires(part)
        : Paperwork.ABSENT;
  }

  private boolean hasRemoved(long assembly, long component) {
    return writes.of(assembly) instanceof Writes.Amendment amendment
        && amendment.change() == Writes.Change.REMOVE_COMPONENT
        && amendment.component() == component
        && inForce(amendment);
  }

  private int expires(long part) {
    Writes.Amendment amendment = writes.of(part);
    return amendment != null
            && amendment.change() == Writes.Change.CERTIFICATE
            && inForce(amendment)
        ? world.paperwork().amendedExpiry(part)
        : world.paperwork().expires(part);
  }

  /** How many facts list and certify a part. */
  int records(long part) {
    boolean waived = waivedUntil(part) != Paperwork.ABSENT;
    return 1 + (world.paperwork().standard(part) == null ? 0 : 1) + (waived ? 1 : 0);
  }

  boolean asksCertifier(long part) {
    return world.practice(Parts.maker(part)).certifier() != null;
  }

  private boolean inForce(Writes.Amendment amendment) {
    return inForce.test(amendment);
  }
}
