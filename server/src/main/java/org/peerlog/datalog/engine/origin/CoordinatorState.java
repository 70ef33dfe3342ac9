package org.peerlog.datalog.engine.origin;

/**
 * The states of a {@link QueryCoordinator}.
 *
 * <pre>
 * Retrying      to Running, when its pause is over. A query begins here, with no pause.
 * Running       to Retrying, after a fault;
 *               to AwaitingPeer, when the attempt has ended but lacked a peer that may come back.
 * AwaitingPeer  to Running, when a copy of such a peer says that it is serving, or the directory
 *               has changed.
 * AwaitingHolds comes before Running, if {@link ReplicaHolds} says so.
 * All of them   to Done, with a verdict or a cancellation.
 * </pre>
 */
sealed interface CoordinatorState {
  record Retrying(long startAt) implements CoordinatorState {}

  record AwaitingHolds(long reviewAt) implements CoordinatorState {}

  record Running(Attempt attempt) implements CoordinatorState {}

  record AwaitingPeer(long pollAt) implements CoordinatorState {}

  record Done() implements CoordinatorState {}

  default boolean mayBecome(CoordinatorState next) {
    return switch (this) {
      case Retrying _, AwaitingHolds _ ->
          next instanceof Running || next instanceof AwaitingHolds || next instanceof Done;
      case Running _ -> !(next instanceof Running || next instanceof AwaitingHolds);
      case AwaitingPeer _ -> !(next instanceof Retrying);
      case Done _ -> false;
    };
  }
}
