<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.peerlog</groupId>
    <artifactId>peerlog-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>peerlog-acceptance</artifactId>
  <description>Tests that drive real node processes from outside. Not shipped.</description>

  <properties>
    <ci.part>all</ci.part>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.peerlog</groupId>
      <artifactId>peerlog-client</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.peerlog</groupId>
      <artifactId>peerlog-keelworks</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.peerlog</groupId>
      <artifactId>peerlog-bench</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.peerlog</groupId>
      <artifactId>peerlog</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.microsoft.playwright</groupId>
      <artifactId>playwright</artifactId>
      <version>1.64.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <!-- .ci/run runs several parts of these tests at once, and each needs a verdict of its own. -->
          <summaryFile>${project.build.directory}/failsafe-reports/summary-${ci.part}.xml</summaryFile>
          <systemPropertyVariables>
            <peerlog.root>${project.basedir}/..</peerlog.root>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
