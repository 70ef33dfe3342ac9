/**
 * A node's one budget for the memory that requests hold, and how it is divided among the members
 * and tokens that ask. Depends only on {@code fairness}, and has no thread or clock, so the engine
 * may use it. Start at {@link org.peerlog.datalog.memory.MemoryAccount}.
 *
 * <p>An account may let its {@link org.peerlog.datalog.memory.Pages} wait on disk, which it reaches
 * only through a {@link org.peerlog.datalog.memory.SpillSpace}.
 *
 * <p>Every queue or collection whose size a stranger, a client or a member can influence has a
 * fixed bound, or an account that pays for it. Its package's description lists it, and a new one
 * needs a line there. In those lists, "account" is the request's {@code MemoryAccount}, "quota" is
 * the sending node's share of {@code links.backlog}, and "connections" is {@code http.connections}.
 * {@code EngineBoundsTest}, {@code HostileMemberTest} and {@code AbuseIT} attack them.
 *
 * <p>A table whose keys a member chooses must also bear collisions. It is a tree, a {@code HashMap}
 * of comparable keys, or hashed with {@code SecretSeed}.
 *
 * <p>The bounds for each copy add up, so a node that hosts many copies for one hostile member needs
 * room for that many sets of rules and tokens at their limits. Keys that act together can fill the
 * room for directories in handshakes; a node that is behind then learns of a new directory over the
 * links that it has.
 */
package org.peerlog.datalog.memory;
