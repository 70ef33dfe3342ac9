/**
 * The benchmark's second rival: all members' facts in one embedded Neo4j. Start at {@link
 * org.peerlog.rival.neo4j.Server}.
 */
package org.peerlog.rival.neo4j;
