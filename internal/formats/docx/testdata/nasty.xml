<!-- The awkward corners of the format, in one body. -->
<w:p><w:pPr><w:pStyle w:val="Heading1"/></w:pPr><w:r><w:rPr><w:b/></w:rPr><w:t xml:space="preserve">Price</w:t></w:r></w:p>
<w:p><w:pPr><w:pStyle w:val="Clause"/></w:pPr><w:bookmarkStart w:id="1" w:name="_RefPay"/><w:r><w:t xml:space="preserve">Payment.</w:t></w:r><w:bookmarkEnd w:id="1"/><w:r><w:t xml:space="preserve"> The </w:t></w:r><w:r><w:rPr><w:b/></w:rPr><w:t xml:space="preserve">Buyer</w:t></w:r><w:r><w:t xml:space="preserve"> pays 5 &lt; 6 &amp; &#8364;7 😀</w:t></w:r><w:r><w:tab/><w:t>now</w:t><w:br/><w:t>or</w:t><w:noBreakHyphen/><w:t>later</w:t></w:r><w:r><w:footnoteReference w:id="1"/></w:r></w:p>
<w:p><w:pPr><w:pStyle w:val="Subclause"/></w:pPr><w:bookmarkStart w:id="2" w:name="_RefCash"/><w:r><w:t xml:space="preserve">in cash;</w:t></w:r><w:bookmarkEnd w:id="2"/></w:p>
<w:p><w:pPr><w:pStyle w:val="Clause"/></w:pPr><w:r><w:t xml:space="preserve">See </w:t></w:r><w:r><w:fldChar w:fldCharType="begin"/></w:r><w:r><w:instrText xml:space="preserve"> REF _RefPay \r \h </w:instrText></w:r><w:r><w:fldChar w:fldCharType="separate"/></w:r><w:r><w:t xml:space="preserve">1.1</w:t></w:r><w:r><w:fldChar w:fldCharType="end"/></w:r><w:r><w:t xml:space="preserve"> and </w:t></w:r><w:fldSimple w:instr=" REF _RefCash \w "><w:r><w:t xml:space="preserve">1.1(a)</w:t></w:r></w:fldSimple><w:r><w:t xml:space="preserve">, and the stale </w:t></w:r><w:r><w:fldChar w:fldCharType="begin"/></w:r><w:r><w:instrText xml:space="preserve"> REF _RefPay \r </w:instrText></w:r><w:r><w:fldChar w:fldCharType="separate"/></w:r><w:r><w:t xml:space="preserve">9.9</w:t></w:r><w:r><w:fldChar w:fldCharType="end"/></w:r><w:r><w:t xml:space="preserve">.</w:t></w:r></w:p>
<w:p><w:r><w:t xml:space="preserve">Touching: </w:t></w:r><w:ins w:id="101" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">one </w:t></w:r></w:ins><w:ins w:id="102" w:author="Bob" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">two </w:t></w:r></w:ins><w:del w:id="103" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:r><w:delText xml:space="preserve">three </w:delText></w:r></w:del><w:del w:id="104" w:author="Bob" w:date="2026-01-01T09:00:00Z"><w:r><w:delText xml:space="preserve">four </w:delText></w:r></w:del><w:ins w:id="105" w:author="Cy" w:date="2026-01-01T09:00:00Z"><w:r><w:rPr><w:i/></w:rPr><w:t xml:space="preserve">five </w:t></w:r></w:ins><w:ins w:id="106" w:author="Cy" w:date="2026-01-02T09:00:00Z"><w:r><w:t xml:space="preserve">six </w:t></w:r></w:ins><w:r><w:t xml:space="preserve">end.</w:t></w:r></w:p>
<w:p><w:pPr><w:pStyle w:val="Clause"/><w:rPr><w:ins w:id="108" w:author="Ann" w:date="2026-01-01T09:00:00Z"/></w:rPr></w:pPr><w:r><w:t xml:space="preserve">Split here</w:t></w:r><w:ins w:id="107" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve"> and</w:t></w:r></w:ins></w:p>
<w:p><w:pPr><w:pStyle w:val="Clause"/><w:rPr><w:ins w:id="110" w:author="Ann" w:date="2026-01-01T09:00:00Z"/></w:rPr></w:pPr><w:ins w:id="109" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">A new clause, under </w:t></w:r><w:r><w:fldChar w:fldCharType="begin"/></w:r><w:r><w:instrText xml:space="preserve"> REF _RefPay \r </w:instrText></w:r><w:r><w:fldChar w:fldCharType="separate"/></w:r><w:r><w:t xml:space="preserve">1.1</w:t></w:r><w:r><w:fldChar w:fldCharType="end"/></w:r><w:r><w:footnoteReference w:id="2"/></w:r></w:ins></w:p>
<w:p><w:pPr><w:pStyle w:val="Clause"/></w:pPr><w:r><w:t xml:space="preserve"> the rest.</w:t></w:r></w:p>
<w:p><w:pPr><w:rPr><w:del w:id="112" w:author="Bob" w:date="2026-01-01T09:00:00Z"/></w:rPr></w:pPr><w:r><w:t xml:space="preserve">Joined </w:t></w:r><w:del w:id="111" w:author="Bob" w:date="2026-01-01T09:00:00Z"><w:r><w:delText xml:space="preserve">under </w:delText></w:r><w:r><w:fldChar w:fldCharType="begin"/></w:r><w:r><w:delInstrText xml:space="preserve"> REF _RefPay \r </w:delInstrText></w:r><w:r><w:fldChar w:fldCharType="separate"/></w:r><w:r><w:delText xml:space="preserve">1.1</w:delText></w:r><w:r><w:fldChar w:fldCharType="end"/></w:r></w:del></w:p>
<w:p><w:r><w:t xml:space="preserve">together.</w:t></w:r></w:p>
<w:p><w:moveFromRangeStart w:name="m" w:id="113" w:author="Cy" w:date="2026-01-01T09:00:00Z"/><w:moveFrom w:id="114" w:author="Cy" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">Moved. </w:t></w:r></w:moveFrom><w:moveFromRangeEnd w:id="113"/><w:r><w:t xml:space="preserve">Still. </w:t></w:r><w:moveTo w:id="115" w:author="Cy" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">Moved. </w:t></w:r></w:moveTo></w:p>
<w:bookmarkStart w:id="3" w:name="Loose"/>
<w:sdt><w:sdtPr><w:alias w:val="Block"/></w:sdtPr><w:sdtContent><w:p><w:r><w:t xml:space="preserve">Fill in </w:t></w:r><w:sdt><w:sdtPr><w:alias w:val="Name"/></w:sdtPr><w:sdtContent><w:r><w:t xml:space="preserve">[name]</w:t></w:r></w:sdtContent></w:sdt><w:r><w:t xml:space="preserve"> at </w:t></w:r><w:hyperlink w:anchor="Loose"><w:r><w:t xml:space="preserve">this link</w:t></w:r></w:hyperlink><w:r><w:rPr><w:b/><w:rPrChange w:id="116" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:rPr/></w:rPrChange></w:rPr><w:t xml:space="preserve"> please</w:t></w:r></w:p>
</w:sdtContent></w:sdt>
<w:bookmarkEnd w:id="3"/>
<w:tbl><w:tblPr><w:tblStyle w:val="TableGrid"/></w:tblPr><w:tblGrid><w:gridCol w:w="3000.0"/><w:gridCol w:w="3000.0"/><w:gridCol w:w="3000.0"/></w:tblGrid>
<w:tr><w:tc><w:tcPr><w:vMerge w:val="restart"/></w:tcPr><w:p><w:r><w:t xml:space="preserve">tall</w:t></w:r></w:p>
</w:tc><w:tc><w:tcPr><w:gridSpan w:val="2"/></w:tcPr><w:p><w:r><w:t xml:space="preserve">wide</w:t></w:r></w:p>
</w:tc></w:tr>
<w:tr><w:tc><w:tcPr><w:vMerge/></w:tcPr><w:p></w:p>
</w:tc><w:tc><w:tcPr></w:tcPr><w:tbl><w:tblPr><w:tblStyle w:val="TableGrid"/></w:tblPr><w:tblGrid><w:gridCol w:w="3000.0"/></w:tblGrid>
<w:tr><w:tc><w:tcPr></w:tcPr><w:p><w:r><w:t xml:space="preserve">inner</w:t></w:r></w:p>
</w:tc></w:tr>
</w:tbl>
<w:p><w:r><w:t xml:space="preserve">under</w:t></w:r></w:p>
</w:tc><w:tc><w:tcPr></w:tcPr><w:p><w:r><w:t xml:space="preserve">right</w:t></w:r></w:p>
</w:tc></w:tr>
<w:tr><w:trPr><w:gridBefore w:val="1"/><w:gridAfter w:val="1"/></w:trPr><w:tc><w:tcPr></w:tcPr><w:p><w:r><w:t xml:space="preserve">ragged</w:t></w:r></w:p>
</w:tc></w:tr>
<w:tr><w:trPr><w:ins w:id="123" w:author="Ann" w:date="2026-01-01T09:00:00Z"/></w:trPr><w:tc><w:tcPr></w:tcPr><w:p><w:pPr><w:rPr><w:ins w:id="118" w:author="Ann" w:date="2026-01-01T09:00:00Z"/></w:rPr></w:pPr><w:ins w:id="117" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">new0</w:t></w:r></w:ins></w:p>
</w:tc><w:tc><w:tcPr></w:tcPr><w:p><w:pPr><w:rPr><w:ins w:id="120" w:author="Ann" w:date="2026-01-01T09:00:00Z"/></w:rPr></w:pPr><w:ins w:id="119" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">new1</w:t></w:r></w:ins></w:p>
</w:tc><w:tc><w:tcPr></w:tcPr><w:p><w:pPr><w:rPr><w:ins w:id="122" w:author="Ann" w:date="2026-01-01T09:00:00Z"/></w:rPr></w:pPr><w:ins w:id="121" w:author="Ann" w:date="2026-01-01T09:00:00Z"><w:r><w:t xml:space="preserve">new2</w:t></w:r></w:ins></w:p>
</w:tc></w:tr>
<w:tr><w:trPr><w:del w:id="126" w:author="Bob" w:date="2026-01-01T09:00:00Z"/></w:trPr><w:tc><w:tcPr><w:gridSpan w:val="3"/></w:tcPr><w:p><w:pPr><w:rPr><w:del w:id="125" w:author="Bob" w:date="2026-01-01T09:00:00Z"/></w:rPr></w:pPr><w:del w:id="124" w:author="Bob" w:date="2026-01-01T09:00:00Z"><w:r><w:delText xml:space="preserve">old row</w:delText></w:r></w:del></w:p>
</w:tc></w:tr>
</w:tbl>
<w:p><w:pPr><w:sectPr><w:pgSz w:w="12240" w:h="15840"/></w:sectPr></w:pPr><w:r><w:t xml:space="preserve">A section ends.</w:t></w:r><w:r><w:br w:type="page"/></w:r></w:p>
<w:p><w:pPr><w:pStyle w:val="Heading1"/><w:numPr><w:ilvl w:val="0"/><w:numId w:val="2"/></w:numPr></w:pPr><w:r><w:t xml:space="preserve">Schedule</w:t></w:r></w:p>
<w:p><w:pPr><w:pStyle w:val="Clause"/><w:numPr><w:numId w:val="0"/></w:numPr></w:pPr><w:r><w:t xml:space="preserve">Not numbered.</w:t></w:r></w:p>
<w:p/>
