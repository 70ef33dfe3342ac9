package org.peerlog.peer.replication;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Roster;

/**
 * Why a roll call has not ended. One signature of the peer's owner ends any wait for a former copy.
 */
sealed interface Wait {
  /** These former machines have not answered. If there is none, the partner has not. */
  record Silent(List<String> keys) implements Wait {}

  /** This machine has stopped, but see {@link RollAnswer#tellsLog}. */
  record Doubted(String key) implements Wait {}

  /** This machine's log goes further than the one that would be served. */
  record Behind(String key, long version) implements Wait {}

  /** The history does not say who has held the peer since the store's stamp. */
  record Gap() implements Wait {}

  /** Every machine of this placement has lost its store, or never had one. */
  record Emptied(Roster roster) implements Wait {}

  /** The log lacks the place that the owner has signed for. */
  record WrongPlace(LogPlace signed) implements Wait {}

  /**
   * For the operator: what is awaited, and the command that ends the wait.
   *
   * @param end that of the log which would be served
   */
  default String describe(Roll roll, String peer, Assignment now, Position end) {
    if (this instanceof Silent(List<String> keys) && keys.isEmpty()) {
      return "writes wait until the other copy has answered under the latest placement";
    }
    String held = roll.mode() == Roll.Mode.SERVING ? "" : "this disk may be old, so queries and ";
    String problem =
        switch (this) {
          case Silent(List<String> keys) ->
              ("%swrites wait until the former copy, on %s, says that it has stopped. Start its"
                      + " node. If it is off for good")
                  .formatted(held, keys.stream().map(now::describe).collect(joining(" and on ")));
          case Doubted(String key) ->
              ("this disk may be old, and %s can't vouch for it: its key was replaced, or its store"
                      + " can't be read. If it is off for good")
                  .formatted(now.describe(key));
          case Behind(String key, long version) ->
              ("a copy had reached version %d before it was moved, and these two copies, at version"
                      + " %d, lack that write. Keep its folder, on %s, and place the peer back"
                      + " there; see the runbook. If that folder is lost")
                  .formatted(version, end.version(), now.describe(key));

          case Gap _ ->
              held
                  + "writes wait, since the directory does not say who has held the peer since this"
                  + " store did. If every former copy is off";
          case Emptied(Roster roster) ->
              ("this disk may be old, and no store is left of the placement of %s. Put one back;"
                      + " see the runbook. If they are lost")
                  .formatted(Instant.ofEpochMilli(roster.placedAtMillis()));
          case WrongPlace(LogPlace signed) ->
              ("the owner has signed to go on from %s, and these two copies lack that write. Put"
                      + " back the disk that has it. If that is lost")
                  .formatted(signed);
        };
    boolean needsPlace = roll.mode() == Roll.Mode.RESTARTED;
    boolean needsOff = !(this instanceof Emptied || this instanceof WrongPlace);
    String givenUp = ", and any write after version %d may be given up".formatted(end.version());
    return "%s%s, the owner signs %s"
        .formatted(
            problem,
            needsPlace ? givenUp : "",
            command(peer, now, needsOff, needsPlace ? end : null));
  }

  /**
   * For a log that lacks a write which a node has {@link Reached}.
   *
   * @param version that write's, or 0 if no note can be read
   */
  static String describeLoss(long version, String peer, Assignment now, Position end) {
    String problem =
        version == 0
            ? "the nodes' notes of how far the peer had got can't be read, so both disks may be old"
            : "the peer had reached version %d, and no copy has it now, so two disks are old or empty"
                .formatted(version);
    return ("%s. Put one back; see the runbook. If they are lost, and any write after version %d"
            + " may be given up, the owner signs %s")
        .formatted(problem, end.version(), command(peer, now, false, end));
  }

  /** That which places the peer where it is, with the owner's words. */
  static String command(
      String peer, Assignment now, boolean isFormerOff, @Nullable Position goOnFrom) {
    List<String> present = now.moves().present().keys();
    return "`peerlog owner place FOLDER %s --primary %s --replica %s%s%s`"
        .formatted(
            peer,
            present.stream().limit(1).map(now::requestFile).collect(joining()),
            present.stream().skip(1).map(now::requestFile).collect(joining(" --second-replica ")),
            isFormerOff ? " --former-is-off" : "",
            goOnFrom == null ? "" : " --go-on-from " + goOnFrom.place());
  }
}
