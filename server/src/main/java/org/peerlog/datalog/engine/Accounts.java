package org.peerlog.datalog.engine;

import java.util.function.Consumer;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;

/** Opens memory accounts. If one is revoked, its action runs later, on the engine's thread. */
interface Accounts {
  MemoryAccount open(long query, Asker asker, Consumer<MemoryLimitException> whenRevoked);
}
