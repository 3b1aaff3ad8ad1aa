#include "lineup/csv/lineup_csv.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

using testing::HasSubstr;

/// Returns the sets of `text` in UTC, or its error.
std::string describe_csv(const std::string& text, std::optional<DateOrder> order = {}) {
  const date::time_zone& utc = locate_time_zone("UTC");
  try {
    std::string result;
    for (const LineupStage& stage :
         parse_lineup_csv(text, locate_time_zone("Europe/London"),
                          {order, date::local_days(date::year(2027) / 6 / 1)})
             .stages) {
      for (const LineupSet& set : stage.sets) {
        result +=
            fmt::format("{}|{}|{}|{};", stage.title, set.act,
                        format_local_time(set.start, utc, "%F %R"), (set.end - set.start) / 1min);
      }
    }
    return result;
  } catch (const Failure& failure) {
    return failure.what();
  }
}

std::string describe_rows(const std::string& rows, std::optional<DateOrder> order = {}) {
  return describe_csv("Stage;Act;Date;Start;End\n" + rows, order);
}

constexpr const char* kExpectedSet = "Main|A|2027-07-23 20:30|90;";

TEST(LineupCsvTest, ReadsEachSpellingOfADateAndATime) {
  for (const char* day : {"2027-07-23", "23/07/2027", "7/23/27", "23.07.2027", "23-Jul-27",
                          "23-Jul", "Friday, July 23rd, 2027", "Fri 23 July", "46591", "20270723",
                          "2027-07-23 00:00:00", "2027/7/23"})
    EXPECT_EQ(describe_rows(fmt::format("Main;A;{};21:30;23:00", day)), kExpectedSet) << day;
  for (const char* time : {"21:30:00", "9:30 PM", "9.30pm", "21.30", "21h30", "2130", "0.895833",
                           "20:30Z", "22:30+02:00", "2027-07-23T21:30", "7/23/2027 9:30:00 PM"})
    EXPECT_EQ(describe_rows(fmt::format("Main;A;2027-07-23;{};11pm", time)), kExpectedSet) << time;
}

TEST(LineupCsvTest, FindsItsColumnsInOtherLayouts) {
  for (const char* text :
       {"\xef\xbb\xbf\"Artist name\",Start time,Venue,Day,Duration (min)\r\nA,21:30,Main,23 Jul,90",
        "Running order\n\nStage\tAct\tDate\tTime\nMain\tA\t23 Jul\t21:30 – 23:00\n",
        "stage,act,start date,start time,end date,end time\nMain,A,23 Jul,21:30,23 Jul,23:00",
        "Stage,Act,Start,Length\nMain,,,\n,A,2027-07-23 21:30,1:30\n,B,TBC,"})
    EXPECT_EQ(describe_csv(text), kExpectedSet) << text;
}

TEST(LineupCsvTest, RefusesATimeWithNoAmOrPmIfTheFileHasBothClocks) {
  EXPECT_THAT(describe_rows("Main;A;23 Jul;9:00;10:00\nMain;B;;11:00 pm;00:30"),
              HasSubstr("line 2: 9:00 may be before or after noon"));
  EXPECT_THAT(describe_rows("Main;A;23 Jul;9:30;11:00\nTent;B;;23:00;midnight"),
              HasSubstr("Main|A|2027-07-23 08:30|90;"));
}

TEST(LineupCsvTest, ReadsATimeWithNoAmOrPmOnlyIfTheFileHasATwentyFourHourClock) {
  for (const char* cells : {"9:30;11:00", "9:30;11pm", "9.30 - 11.00;", "930;", "9:30;noon"}) {
    EXPECT_THAT(describe_rows(fmt::format("Main;A;23 Jul;{}", cells)),
                HasSubstr("line 2: 9:30 may be before or after noon"))
        << cells;
  }
  for (const char* cells : {"09:30;11:00", "9h30;11h00", "2027-07-23 9:30;11:00",
                            "9:30;11:00\nTent;B;;13:00;14:00", "9:30am;11am"}) {
    EXPECT_THAT(describe_rows(fmt::format("Main;A;23 Jul;{}", cells)),
                HasSubstr("Main|A|2027-07-23 08:30|90;"))
        << cells;
  }
}

TEST(LineupCsvTest, ReadsADecimalAsTheOtherTimesAreWritten) {
  EXPECT_EQ(describe_rows("Main;A;23 Jul;0.25;0.375"), "Main|A|2027-07-23 05:00|180;");
  EXPECT_EQ(describe_rows("Main;A;23 Jul;23.25;0.25"), "Main|A|2027-07-23 22:25|60;");
  EXPECT_THAT(describe_rows("Main;A;23 Jul;0.25;"),
              HasSubstr("'0.25' may be 00:25 or, as a fraction of a day, 06:00"));
}

TEST(LineupCsvTest, KeepsStagesApartWhosePunctuationMatters) {
  EXPECT_EQ(describe_rows("1.1;A;23 Jul;21:30;\n11;B;;21:30;\n11+;C;;21:30;\nStage 1-1;D;;22:30;"),
            "1.1|A|2027-07-23 20:30|60;1.1|D|2027-07-23 21:30|60;11|B|2027-07-23 20:30|60;"
            "11+|C|2027-07-23 20:30|60;");
}

TEST(LineupCsvTest, RefusesACommentThatMayBeASet) {
  EXPECT_EQ(describe_rows("# Times of 2027\nMain;A;23 Jul;21:30;23:00"), kExpectedSet);
  EXPECT_THAT(describe_rows("Main;A;23 Jul;21:30;23:00\n# 2;B;;21:30;23:00"),
              HasSubstr("line 3: '# 2' may begin a comment or a set"));
}

TEST(LineupCsvTest, ContinuesAFestivalDayAfterMidnight) {
  EXPECT_EQ(describe_rows("Main;A;23 Jul;23:30;00:30\n;B;;01:00;\nMAIN STAGE;C;;26:00;"),
            "Main|A|2027-07-23 22:30|60;Main|B|2027-07-24 00:00|60;Main|C|2027-07-24 01:00|60;");
  EXPECT_EQ(describe_rows("Main;B;24 Jul;01:00;02:00\nMain;A;24 Jul;23:30;00:30"),
            "Main|B|2027-07-24 00:00|60;Main|A|2027-07-24 22:30|60;");
}

TEST(LineupCsvTest, ContinuesAFestivalDayAfterRowsOfAnotherDate) {
  EXPECT_THAT(describe_rows(
                  "Main;A;23 Jul;23:00;23:50\nMain;B;24 Jul;20:00;21:00\nMain;C;23 Jul;1:00;2:00"),
              HasSubstr("Main|C|2027-07-24 00:00|60;"));
}

TEST(LineupCsvTest, DistinguishesARangeFromANegativeUtcOffset) {
  for (const char* cells :
       {"2027-07-23 21:30-23:00;", "23 Jul 21:30 - 23:00;", "21:30-23:00;23:00", "21:30-23:00;11pm",
        "16:30-04:00;18:00-04:00", "2027-07-23 16:30-04:00;23:00",
        "2027-07-23T16:30-04:00;2027-07-23T18:00-04:00"})
    EXPECT_EQ(describe_rows(fmt::format("Main;A;23 Jul;{}", cells)), kExpectedSet) << cells;
  EXPECT_EQ(describe_rows("Main;A;;2027-07-23T16:30-04:00;"), "Main|A|2027-07-23 20:30|60;");
  EXPECT_THAT(describe_rows("Main;A;23 Jul;21:30-23:00;22:00"), HasSubstr("is not a time"));
}

TEST(LineupCsvTest, ReadsASetThatSpansAChangeOfTheClocks) {
  EXPECT_EQ(describe_rows("Main;A;2027-10-31;01:30+01:00;01:15+00:00"),
            "Main|A|2027-10-31 00:30|45;");
  EXPECT_EQ(describe_rows("Main;A;2027-10-30;23:00;03:00"), "Main|A|2027-10-30 22:00|300;");
  EXPECT_EQ(describe_rows("Main;A;2027-10-31;23:00;01:30"), "Main|A|2027-10-31 23:00|150;");
}

TEST(LineupCsvTest, IgnoresTheColumnsOfOtherActivities) {
  for (const char* text :
       {"Stage,Act,Date,Soundcheck start,Soundcheck end,Set start,Set end\n"
        "Main,A,23 Jul,14:00,14:30,21:30,23:00",
        "Stage,Act,Date,Doors time,Performance time,Length\nMain,A,23 Jul,14:00,21:30,90",
        "Stage,Act,Date,Load-in start,On stage,Off stage\nMain,A,23 Jul,14:00,21:30,23:00",
        "Stage,Act,Date,Start,Changeover (minutes),Set (mins)\nMain,A,23 Jul,21:30,15,90"})
    EXPECT_EQ(describe_csv(text), kExpectedSet) << text;
}

TEST(LineupCsvTest, TakesALengthsUnitFromItsHeading) {
  EXPECT_EQ(describe_csv("Stage,Act,Start,Duration (hours)\nMain,A,23 Jul 21:30,2"),
            "Main|A|2027-07-23 20:30|120;");
}

TEST(LineupCsvTest, AppliesARowWithOnlyADateToTheRowsBelow) {
  EXPECT_EQ(describe_rows("Main;A;22 Jul;TBC;\nFriday 23 July\n;A;;21:30;23:00"), kExpectedSet);
}

TEST(LineupCsvTest, ReadsRoundSerialNumbersAndAnUnconfirmedEnd) {
  EXPECT_EQ(describe_rows("Main;A;46591;0.75;46592"), "Main|A|2027-07-23 17:00|360;");
  EXPECT_EQ(describe_rows("Main;A;23 Jul;21:30;TBC"), "Main|A|2027-07-23 20:30|60;");
}

TEST(LineupCsvTest, RefusesAnUnquotedDelimiterInTheLastColumn) {
  EXPECT_THAT(describe_csv("Stage,Start,Act\nMain,23 Jul 21:30,Ferns, Foxes"),
              HasSubstr("line 2: 'Foxes' is in a column with no heading"));
}

TEST(LineupCsvTest, TakesTheOrderOfDayAndMonthFromTheFileOrTheOption) {
  const std::string row = "Main;A;3/7/2027;12:00;13:00\n";
  EXPECT_THAT(describe_rows(row), HasSubstr("line 2: '3/7/2027' may have the day or the month"));
  EXPECT_THAT(describe_rows(row, DateOrder::mdy), HasSubstr("2027-03-07 12:00"));
  EXPECT_THAT(describe_rows(row + "Main;B;30/6/2027;12:00;13:00"), HasSubstr("2027-07-03 11:00"));
}

TEST(LineupCsvTest, NamesTheLineAndTheCauseOfAnError) {
  for (const auto& [rows, error] : std::vector<std::pair<std::string, std::string>>{
           {"", "no set follows the header in line 1"},
           {"Main;A;Friday;12:00;13:00", "line 2: 'Friday' is not a date"},
           {"Main;A;31 June;12:00;13:00", "is not a date"},
           {"Main;A;Sat 23 Jul;12:00;13:00", "wrong weekday for 2027-07-23"},
           {"Main;A;23 Jul;12:61;13:00", "'12:61' is not a time"},
           {"Main;A;23 Jul;21:00;10:00", "up to 12 hours"},
           {"Main;;23 Jul;21:00;22:00", "the act is empty"},
           {"Main;Bj\xf6rk;23 Jul;21:00;22:00", "the act is not UTF-8"},
           {"Main;A;2027-10-31;01:30;03:00", "the clocks of Europe/London change"},
           {"Main;\"A;23 Jul;12:00;13:00\nMain;B;23 Jul;13:00;14:00", "is not closed"},
           {"Main;A;23 Jul;12:00;13:00\nMain;B;23 Jul;12:30;14:00",
            "line 3: 'B' starts at 2027-07-23 12:30 on Main, during 'A' of line 2"}})
    EXPECT_THAT(describe_rows(rows), HasSubstr(error));
  EXPECT_THAT(describe_csv("a,b\n1,2"), HasSubstr("no header row"));
}

}  // namespace
}  // namespace ridgecast
