/**
 * What the answer should be, worked out bottom-up in one process. It shares the parser with the
 * engine, and no evaluation code. Start at {@link org.peerlog.simulation.oracle.NaiveFixpoint}.
 */
package org.peerlog.simulation.oracle;
