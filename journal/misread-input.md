# Input that was silently misread

Trials as a new user found inputs for which 0.4.0 gave a wrong result and exit status 0. These are the
choices that the fixes needed.

## A stray quote in CSV

With `--skip-invalid`, `"fragile` made all later lines one cell, which was reported as one skipped line.
There are three cases, by what ends the cell.

| The cell ends at | Treatment |
|---|---|
| The end of the file, or the limit of 8 MiB | Report the first line, and parse the others again |
| A later quote that is invalid there | The same |
| A later quote that is valid there, as in `12"` | This is correct CSV. It gets the same treatment if two of its lines have every column and a valid time |

Reporting the whole span of lines would be honest too, but would store none of them. For the third case,
counting cells alone would refuse real addresses such as `"12 Main St, Apt 4⏎Oslo, Norway"`. So a file
without a time column is read as RFC 4180 says. A test draws quotes at three densities into 30,000 lines,
and checks that each line is stored or reported exactly once.

## Numbers as times

Any number is a valid time in most units. Refusing every year outside 1980 to 2199 would refuse real old
data, and test data with times such as 1, 2 and 3. So a number is refused only if another format puts it
inside those years, and the error names that format and the time that it gives. The old advice listed
all the units, and `unix-ms` turned `20270108063000` into the year 2612. `2027010806` in `unix` remains a
time in 2034, since nothing in the value says otherwise.

## A time of day beside a date

`--until 09:00` now means its first occurrence after a dated `--since`. Simply copying the date would have
broken `--since "yesterday 22:00" --until 02:00`, which the error messages recommend. Two times of day
still both mean today, and so does one beside `2d ago`.

## Resuming a scan

A resume key can contain a null byte, which no quoting passes through `execve`. The advice now uses base64
for such keys. It also states both bounds, because `2h ago` resolves differently in the second run.

## Other forms of the same files

Two CSV samples and one JSON Lines sample were saved again in 150 forms: other delimiters, line ends, titles,
date spellings and so on. 124 gave the expected records, 21 were refused with the line and the cause, and 5
had no rows. None was misread.
