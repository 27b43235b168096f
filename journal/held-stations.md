# A held station's later uploads

Screening held the first of six uploads of an over-exposed camera, and accepted the other five: it
measures each upload alone, and 50 to 67% of their rows were outliers, around the limit of 50%. Once
one was published, the later ones also resembled accepted rows. Now all six are held.

- **The order.** Each hold writes the station's quota key, and each acknowledgement is conditional on
  that key, so an upload that has passed screening cannot overtake a hold. Only a station that has
  the key pays for a read of the held records. No new key is needed, so holds of older nodes count.
- **Beyond the quota** the cluster has no record of the upload, so the station itself withholds its
  later ones.
- **A signed resend is exempt,** since it was acknowledged once. It used to count as an approval too,
  which reset the station's sum and made its own rows a reference, after every restore.
- **Batch IDs travel in a header.** Older nodes refuse an unknown query parameter, and a second
  request could be lost.
- **Recent accepted uploads** are computed for each answer, because a stored list would miss
  retractions. They end at the rejection, so a repeated command spares those of a repaired camera.
  `--yes` does not retract them: scripts pass it today, and a retraction cannot be undone.
