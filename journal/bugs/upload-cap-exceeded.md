# A team of capped viewers exceeded its caps

**Fixed. Found by** a model tester (`upload_cap_exceeded_in_capped_team`, X8): ten viewers with `--max-upload 50k` each sent three to four times that.

**Cause.** Signals are not paced, but count against the cap. Once they exceeded it, the calibration's padding was never sent, so the uplink stayed unmeasured.
The splitter takes an unmeasured member for a supplier, and the failing requests between such members kept the signals above the cap.

**Fix.** A cap below the 1.5 Mb/s of a supplier is reported at once as the uplink. A calibration can only lower it. The tester's script then measured 13 kb/s.

**Test.** `low_upload_limit_is_reported_before_any_calibration`. The script failed before the fix; the unit test was not run without it.
