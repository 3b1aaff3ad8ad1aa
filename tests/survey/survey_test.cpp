#include "survey/survey.hpp"

#include <gmock/gmock.h>

namespace ridgecast {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

auto is_pole(const std::string& label, double x, double y, double tolerance = 0) {
  return FieldsAre(label,
                   FieldsAre(testing::DoubleNear(x, tolerance), testing::DoubleNear(y, tolerance)));
}

TEST(Survey, ReadsTheSamePolesFromEachSavedForm) {
  for (const char* text : {
           "name,x,y\nGate,0,12.5\nBarn,1250.25,-40\n",
           "\ufeffName,X,Y\r\nGate,0,12.5\r\nBarn,1250.25,-40",
           "name,x,y\rGate,0,12.5\rBarn,1250.25,-40\r",
           "sep=;\nname;x;y\nGate;0;12,5\nBarn;1.250,25;\u221240\n",
           "Pole ID\tNorthing (m)\tEasting (m)\tHeight\nGate\t12.5\t0\t4\nBarn\t-40\t1250.25\t4\n",
           "Poles\n,,\nlabel, x, y\n\n Gate , 0 , 12.5 m\n# a\nBarn,\"1,250.25\",-40,,\n,,\n",
           "x accuracy,label,x,y\n1,Gate,0,12.5\nx accuracy,label,x,y\n1,Barn,1 250.25,-4e1\n",
           "name  x  y\nGate  0  +12.5\nBarn  1250.25  -40\n",
           "name;geom\nGate;\"SRID=27700;POINT(0 12.5)\"\nBarn;Point Z (1250.25 -40 7)\n",
           "Gate,0,12.5\nBarn,1250.25,-40\n",
           "name,x,y\n,-,-\nGate,0,12.5\nBarn,1250.25,-40\n",
           "name,x,y\n-,m,m\nGate,0,12.5\nBarn,1250.25,-40\nTotal,1250.25,-27.5\n",
       }) {
    const auto survey = parse_survey(text);
    ASSERT_TRUE(survey) << text << survey.error().message;
    EXPECT_THAT(survey->poles, ElementsAre(is_pole("Gate", 0, 12.5), is_pole("Barn", 1250.25, -40)))
        << text;
  }
}

// At latitude 45 degrees, one degree is 111,132 m northwards and 78,847 m eastwards.
TEST(Survey, ProjectsDegreesToMetres) {
  for (const char* text : {
           "latitude,longitude\n45,-2.01\n45.01,-2\n",
           "Lon;Lat\n-2,01;45\n-2;45,01\n",
           "lat,long\n45°0′0″N,2°0′36″W\nN 45 0.6,2°W\n",
           "lat,lng\n45,179.995\n45.01,-179.995\n",
           "X,Y\n-2.01,45\n-2,45.01\n",
           "WKT,notes\n\"POINT (-2.01 45)\",\nMULTIPOINT ((-2 45.01)),soft ground\n",
           "<gpx xmlns='x'><wpt lat='45' lon='-2.01'/><wpt lon='-2' lat='45.01'/></gpx>",
           "45.0,-2.01\n45.01,-2.0\n",
       }) {
    const auto survey = parse_survey(text);
    ASSERT_TRUE(survey) << text << survey.error().message;
    EXPECT_THAT(survey->poles,
                ElementsAre(is_pole("pole-0", 0, 0), is_pole("pole-1", 788.4, 1111.3, 0.2)))
        << text;
  }
}

TEST(Survey, ReadsTheLabelledPointsOfGpxAndKml) {
  for (const char* text : {
           R"(<?xml version="1.0"?><gpx><metadata><name>Site</name></metadata>
              <wpt lat="45" lon="-2.01"><ele>4</ele><name>Bar &amp; Gate</name></wpt>
              <wpt lat="45.01" lon="-2"><name><![CDATA[Barn]]></name></wpt>
              <trk><trkseg><trkpt lat="45" lon="-2"/></trkseg></trk></gpx>)",
           R"(<kml><Document><Placemark><name>Bar &amp; Gate</name>
              <Point><coordinates> -2.01,45,4 </coordinates></Point></Placemark>
              <Placemark><LineString><coordinates>0,0 1,1</coordinates></LineString></Placemark>
              <Folder><Placemark><name>Barn</name>
              <Point><coordinates>-2,45.01</coordinates></Point></Placemark></Folder>
              </Document></kml>)",
       }) {
    EXPECT_THAT(parse_survey(text).value().poles,
                ElementsAre(is_pole("Bar & Gate", 0, 0), is_pole("Barn", 788.4, 1111.3, 0.2)));
  }
}

TEST(Survey, TakesHemispheresAndMinutesFromOtherColumnsAndHeadings) {
  for (const char* text : {
           "lat,N/S,lon,E/W\n45.01,S,2.01,W\n45,S,2,W\n",
           "GPSLatRef,GPSLat,GPSLonRef,GPSLon\nSouth,45.01,West,2.01\nsouth,45,west,-2\n",
           "lat,lon,hemisphere\n45.01,2.01,SW\n45,2,S W\n",
           "lat,,lon,,height\n45.01,S,2.01,W,4\n45,S,2,W,4\n",
           "X,Y,EW,NS\n2.01,45.01,W,S\n2,45,W,S\n",
           "Latitude (°S),West longitude\n45.01,2.01\n45,2\n",
           "lat,lon\n°S,°W\n45.01,2.01\n45,2\n",
           "Lat D,Lat min,sec,NS,Lon D,min,sec,EW\n45,0,36,S,2,0,36,W\n45,0,0,S,2,0,0,W\n",
           "# longitude,latitude\n-2.01,-45.01\n-2,-45\n",
           "# lon lat\n-2.01 -45.01\n-2 -45\n",
       }) {
    const auto survey = parse_survey(text);
    ASSERT_TRUE(survey) << text << survey.error().message;
    EXPECT_THAT(survey->poles,
                ElementsAre(is_pole("pole-0", 0, 0), is_pole("pole-1", 788.4, 1111.3, 0.2)))
        << text;
    EXPECT_THAT(survey->warnings, ElementsAre()) << text;
  }
}

TEST(Survey, MirrorsNothingForAColumnOrHeadingThatIsNoHemisphere) {
  for (const char* text :
       {"lat,lon,facing\n45,2,W\n45.01,2.01,E\n", "lat,lon (W is negative)\n45,2\n45.01,2.01\n",
        "X (north),Y (east)\n0,0\n1111.3,788.4\n"}) {
    EXPECT_THAT(parse_survey(text).value().poles,
                ElementsAre(is_pole("pole-0", 0, 0), is_pole("pole-1", 788.4, 1111.3, 0.2)))
        << text;
  }
}

// The points are at latitudes 45 and 45.01, and longitudes -2.01 and -2.
TEST(Survey, ConvertsWebMercatorWhereverTheFileStatesIt) {
  for (const char* text : {
           "geom\nSRID=3857;POINT(-223752.2 5621521.5)\nSRID=3857;POINT(-222639 5623095.9)\n",
           "x,y,EPSG\n-223752.2,5621521.5,900913\n-222639,5623095.9,900913\n",
           "x_3857,y_3857\n-223752.2,5621521.5\n-222639,5623095.9\n",
           "# CRS: WGS 84 / Pseudo-Mercator\nx,y\n-223752.2,5621521.5\n-222639,5623095.9\n",
           "WKT (EPSG:3857)\nPOINT(-223752.2 5621521.5)\nPOINT(-222639 5623095.9)\n",
       }) {
    const auto survey = parse_survey(text);
    ASSERT_TRUE(survey) << text << survey.error().message;
    EXPECT_THAT(survey->poles,
                ElementsAre(is_pole("pole-0", 0, 0), is_pole("pole-1", 788.4, 1111.3, 0.2)))
        << text;
  }
}

TEST(Survey, KeepsAPoleNamedTotal) {
  EXPECT_THAT(parse_survey("name,x,y\nGate,10,0\nTotal,60,0\n").value().poles,
              ElementsAre(is_pole("Gate", 10, 0), is_pole("Total", 60, 0)));
}

TEST(Survey, ReadsEveryPointOfAMultiGeometryWithANamespacePrefix) {
  const auto survey = parse_survey(R"(<k:kml xmlns:k="x"><k:Placemark><k:name>A</k:name>
      <k:MultiGeometry><k:Point><k:coordinates>-2.01, 45</k:coordinates></k:Point>
      <k:Point><k:coordinates>-2,45.01</k:coordinates></k:Point></k:MultiGeometry>
      </k:Placemark></k:kml>)");
  EXPECT_THAT(survey.value().poles,
              ElementsAre(is_pole("A", 0, 0), is_pole("A-2", 788.4, 1111.3, 0.2)));
}

TEST(Survey, WarnsOfWhatItLeavesOutOrAssumes) {
  for (const auto& [text, expected] : std::vector<std::pair<const char*, const char*>>{
           {"id,x,y\nA,0,0\n# 2,50,0\nC,9,9\n", "line 3 has coordinates but is not read"},
           {"A,50,0\nid,x,y\nB,0,0\n", "line 1 has coordinates but is not read"},
           {"id,x,y\nA,0,0\nB,50,0\nTotal,50,0\n", "line 4 has coordinates but is not read"},
           {"X,Y\n45,-2.01\n45.01,-2\n", R"("X" is read as longitude and "Y" as latitude)"},
           {"Longitudes are west\nlat,lon\n45,2\n", "\"Longitudes are west\" is not applied"},
           {"<kml><Placemark><name>A</name><MultiGeometry><Point><coordinates>1,1</coordinates>"
            "</Point><LineString/></MultiGeometry></Placemark><PhotoOverlay/></kml>",
            R"(2 of the features: Placemark "A" on line 1, PhotoOverlay)"},
           {"A,0,0\nB,50,0\n", "read as metres east, then north"},
           {"45,-2.01\n45.01,-2\n", "read as latitude, then longitude"},
           {"lat,lon,side\n45,2,W\n45.01,2.01,W\n", "if its W is the hemisphere of \"lon\""},
           {"lat,lon,E/W\n45,2,\n", "column \"E/W\" has no hemisphere"},
           {"x,y\n-223752.2,5621521.5\n", "could be feet or Web Mercator"},
           {"id,lat,lon\nA,45,2\nB,45,2.001\nC,45,2\n", R"("A" and "C" have the same position)"},
           {"<gpx><wpt lat='1' lon='1'/>\n<rte><name>Poles</name></rte></gpx>",
            "rte \"Poles\" on line 2"},
           {"<kml><Placemark><Point><coordinates>1,1</coordinates></Point></Placemark>\n"
            "<Placemark><name>Mast</name><Model/></Placemark><NetworkLink/></kml>",
            R"(2 of the features: Placemark "Mast" on line 2, NetworkLink)"},
       }) {
    const auto survey = parse_survey(text);
    ASSERT_TRUE(survey) << text << survey.error().message;
    EXPECT_THAT(survey->warnings, ElementsAre(HasSubstr(expected)));
  }
}

TEST(Survey, ConvertsOtherPositionsOnTheSiteToItsMetres) {
  const Survey survey = parse_survey("lat,lon\n45,-2.01\n45.01,-2\n").value();
  const auto is_center =
      FieldsAre(testing::DoubleNear(394.2, 0.1), testing::DoubleNear(555.7, 0.1));
  EXPECT_THAT(convert_site_position(survey, 45.005, -2.005).value(), is_center);
  EXPECT_THAT(convert_site_position(survey, -2.005, 45.005).value(), is_center);
  EXPECT_THAT(convert_site_position(survey, 394.2, 555.7).value(), is_center);
  EXPECT_THAT(convert_site_position(survey, 45, -2).value(), FieldsAre(45, -2));
  EXPECT_THAT(convert_site_position(survey, 45.005, 2.005).error().message,
              HasSubstr("316 km from the nearest pole; check the signs"));
  const Survey grid_survey = parse_survey("x,y\n300000,400000\n").value();
  EXPECT_THAT(convert_site_position(grid_survey, 45.005, -2.005).error().message,
              HasSubstr("500 km from the nearest pole"));
}

TEST(Survey, ReadsWhatItFormats) {
  const Survey survey =
      parse_survey("id,lat,lon\n\"A, \"\"1\"\"\",45,179.995\nB,45.01,-179.995").value();
  EXPECT_THAT(parse_survey(format_survey(survey)).value().poles,
              ElementsAre(is_pole("A, \"1\"", 0, 0), is_pole("B", 788.4, 1111.3, 0.2)));
}

TEST(Survey, NamesTheCauseOfEachError) {
  for (const auto& [text, expected] : std::vector<std::pair<const char*, const char*>>{
           {"", "no header row"},
           {"a,b,c\n1,2,3\n", "no header row"},
           {"x,y\n", "has 0 poles"},
           {"x,y\n1,2\n\n3,north\n", "line 4: \"north\" is not a number"},
           {"x,y\n1,nan\n", "line 2: \"nan\" is not a number"},
           {"x,y\n1,\n", "line 2: a coordinate is missing"},
           {"x,y\n1,5,2,5\n", "line 2 has 4 fields"},
           {"x,y\n\"1,250\",2\n", "\"1,250\" is ambiguous"},
           {"x;y\n1.250;2,5\n", "\"1.250\" is ambiguous"},
           {"lat,lon\n95,2\n", "exceeds 90 degrees"},
           {"lat,lon\n45E,2N\n", "letters E and W"},
           {"x (ft),y (ft)\n1,2\n", "must be in metres"},
           {"id,x,y\nA,1,2\nA,3,4\n", "line 3: label \"A\" is already used on line 2"},
           {"id,lat,lon\nA,45,2\nB,45,-2\nC,45,-2.001\n", "line 2: \"A\" is 315 km from the other"},
           {"id,x,y\nA,-2,45\nB,-2.001,45\nC,2,45\n", "line 4: \"C\" is 315 km from the other"},
           {"id,x,y\nA,358000,139000\nB,35805,139000\nC,358100,139000\n", "\"B\" is 322 km"},
           {"lat,lon\n51.15,-2.59\n51.15,-2.59\n", "all 2 poles are within 1 m"},
           {"wkt,id\nunknown,A\nPOINT (0 0),B\n", "line 2: \"unknown\" is not a number"},
           {"wkt\nPOINT (0 0)\nPOINT EMPTY\n", "line 3: \"POINT EMPTY\" is not a number"},
           {"<gpx>\n<wpt lat='1'/></gpx>", "line 2: a coordinate is missing"},
           {"<gpx>\n<wpt></gpx>", "line 2: invalid XML"},
           {"<gpx><trk/></gpx>", "no GPX waypoint"},
           {"id,x,y,notes\nA,0,0,\"6 inch\nB,50,0,\nC,99,0,\n",
            "line 2: the quoted value \"6 inch\""},
           {"id,x,y,id,x,y\nA,0,0,B,50,0\n", "columns 2 and 5 are both \"x\""},
           {"x,y\nlater,later\n1,2\n", "line 2: \"later\" is not a number"},
           {"lat,NS,lon\n-45,N,2\n", "\"-45\" contradicts the hemisphere in \"N\""},
           {"lat,lon,EW\n45,2,W\n45,2.001,O\n", "line 3: the hemisphere \"O\" must be E or W"},
           {"lat,lon\n45.5 30,2\n", "is not an angle"},
           {"x (west),y\n1,2\n", "must increase to the east or north"},
           {"x (westing),y (southing)\n1,2\n", "must increase to the east or north"},
           {"EastingFt,NorthingFt\n1,2\n", "must be in metres"},
           {"lat (dd.mmss),lon (dd.mmss)\n45.3,2.1\n", "must be in metres or degrees"},
           {"Units: US survey feet\nx,y\n1,2\n", "line 1: \"Units: US survey feet\" states a unit"},
           {"x,y,units\n1,2,ft\n", "line 2: \"ft\" states a unit"},
           {"x;y\n950;0\n1.050;0\n", "\"1.050\" is ambiguous"},
           {"geom\nSRID=2263;POINT(1 2)\n", "line 2: the reference system EPSG:2263"},
           {"x,y,srid\n1,2,27700\n50,2,3857\n", "mixes the reference systems"},
           {"<kml><Placemark><Point><coordinates>-2,5,45,1</coordinates></Point></Placemark></kml>",
            "must be one longitude,latitude"},
           {"id,x,y\nCaf\xe9,1,2\n", "line 2 is not UTF-8"},
       }) {
    const auto survey = parse_survey(text);
    ASSERT_FALSE(survey) << text;
    EXPECT_THAT(survey.error().message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace ridgecast
