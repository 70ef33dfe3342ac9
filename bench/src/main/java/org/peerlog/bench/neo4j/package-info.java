/**
 * The second rival: one embedded Neo4j with every member's facts. It runs in a process of its own,
 * built from {@code bench/neo4j}, so nothing here depends on Neo4j.
 */
package org.peerlog.bench.neo4j;
