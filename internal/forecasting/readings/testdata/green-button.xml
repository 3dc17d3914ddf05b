<?xml version="1.0" encoding="UTF-8"?>
<feed xmlns="http://www.w3.org/2005/Atom">
  <entry>
    <link rel="up" href="/UsagePoint/power/MeterReading/1/IntervalBlock"/>
    <content>
      <IntervalBlock xmlns="http://naesb.org/espi">
        <IntervalReading><timePeriod><duration>3600</duration><start>1735689600</start></timePeriod><value>1000</value></IntervalReading>
        <IntervalReading><timePeriod><duration>3600</duration><start>1735693200</start></timePeriod><value>2000</value></IntervalReading>
        <IntervalReading><timePeriod><duration>3600</duration><start>1735696800</start></timePeriod><value>500</value></IntervalReading>
      </IntervalBlock>
    </content>
  </entry>
  <entry>
    <link rel="up" href="/UsagePoint/power/MeterReading/1/IntervalBlock"/>
    <content>
      <IntervalBlock xmlns="http://naesb.org/espi">
        <IntervalReading><timePeriod><duration>86400</duration><start>1735689600</start></timePeriod><value>3500</value></IntervalReading>
      </IntervalBlock>
    </content>
  </entry>
  <entry>
    <link rel="up" href="/UsagePoint/power/MeterReading/2/IntervalBlock"/>
    <content>
      <IntervalBlock xmlns="http://naesb.org/espi">
        <IntervalReading><timePeriod><duration>3600</duration><start>1735689600</start></timePeriod><value>0</value></IntervalReading>
        <IntervalReading><timePeriod><duration>3600</duration><start>1735693200</start></timePeriod><value>25</value></IntervalReading>
        <IntervalReading><timePeriod><duration>3600</duration><start>1735696800</start></timePeriod><value>100</value></IntervalReading>
      </IntervalBlock>
    </content>
  </entry>
  <entry>
    <link rel="up" href="/UsagePoint/gas/MeterReading/3/IntervalBlock"/>
    <content>
      <IntervalBlock xmlns="http://naesb.org/espi">
        <IntervalReading><timePeriod><duration>3600</duration><start>1735689600</start></timePeriod><value>7</value></IntervalReading>
        <IntervalReading><timePeriod><duration>3600</duration><start>1735693200</start></timePeriod><value>7</value></IntervalReading>
        <IntervalReading><timePeriod><duration>3600</duration><start>1735696800</start></timePeriod><value>7</value></IntervalReading>
      </IntervalBlock>
    </content>
  </entry>
  <entry>
    <link rel="self" href="/UsagePoint/power"/>
    <link rel="related" href="/UsagePoint/power/MeterReading"/>
    <content>
      <UsagePoint xmlns="http://naesb.org/espi"><ServiceCategory><kind>0</kind></ServiceCategory></UsagePoint>
    </content>
  </entry>
  <entry>
    <link rel="self" href="/UsagePoint/gas"/>
    <link rel="related" href="/UsagePoint/gas/MeterReading"/>
    <content>
      <UsagePoint xmlns="http://naesb.org/espi"><ServiceCategory><kind>1</kind></ServiceCategory></UsagePoint>
    </content>
  </entry>
  <entry>
    <link rel="up" href="/UsagePoint/power/MeterReading"/>
    <link rel="related" href="/UsagePoint/power/MeterReading/1/IntervalBlock"/>
    <link rel="related" href="/ReadingType/1"/>
    <content>
      <MeterReading xmlns="http://naesb.org/espi"/>
    </content>
  </entry>
  <entry>
    <link rel="up" href="/UsagePoint/power/MeterReading"/>
    <link rel="related" href="/UsagePoint/power/MeterReading/2/IntervalBlock"/>
    <link rel="related" href="/ReadingType/2"/>
    <content>
      <MeterReading xmlns="http://naesb.org/espi"/>
    </content>
  </entry>
  <entry>
    <link rel="up" href="/UsagePoint/gas/MeterReading"/>
    <link rel="related" href="/UsagePoint/gas/MeterReading/3/IntervalBlock"/>
    <link rel="related" href="/ReadingType/3"/>
    <content>
      <MeterReading xmlns="http://naesb.org/espi"/>
    </content>
  </entry>
  <entry>
    <link rel="self" href="/ReadingType/1"/>
    <content>
      <ReadingType xmlns="http://naesb.org/espi"><accumulationBehaviour>4</accumulationBehaviour><flowDirection>1</flowDirection><powerOfTenMultiplier>0</powerOfTenMultiplier><uom>72</uom></ReadingType>
    </content>
  </entry>
  <entry>
    <link rel="self" href="/ReadingType/2"/>
    <content>
      <ReadingType xmlns="http://naesb.org/espi"><accumulationBehaviour>4</accumulationBehaviour><flowDirection>19</flowDirection><powerOfTenMultiplier>1</powerOfTenMultiplier><uom>72</uom></ReadingType>
    </content>
  </entry>
  <entry>
    <link rel="self" href="/ReadingType/3"/>
    <content>
      <ReadingType xmlns="http://naesb.org/espi"><accumulationBehaviour>4</accumulationBehaviour><flowDirection>1</flowDirection><powerOfTenMultiplier>0</powerOfTenMultiplier><uom>169</uom></ReadingType>
    </content>
  </entry>
</feed>
